# After an upgrade, the first new job takes away the way to resume a paused job of the old build

**Harm:** starting over. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A job ran on `f97c0a9`, and paused when a newer coordinator took over. Its reason said to start the old build again. Once any new job had run,
the old coordinator refused the store, so the paused job could only be submitted anew.

**Cause.** A release refuses a log that has a field which it does not know, lest it misread the entry. A newer leader logs such fields whether or not a job of an older protocol is open.

**Fix.** None has been made. The releases that exist cannot be taught the fields. Each other way costs more than the bug:

- The newer leader could leave its fields out. They are what keeps an output from a bare mount point, and a retraction from another's files.
- It could refuse submissions while such a job is open. That job would then hold up all others, and the entry that pauses it may have a new field too. The log names a job's build, but neither its protocol nor
  the fields that it knows, so the refusal would also hit every upgrade whose jobs can go on.
- `FORMAT` could be raised with each new field, so that the newer release left the store alone. Every such upgrade would then need a new store, and forget which ids have run. It stays 2 because it says what a
  newer release can read. An older one refuses an unknown field by name, whatever the number.

[The steps for an upgrade](../../docs/operations.md#upgrading) avoid the case.

**Test.** `a_release_whose_job_is_open_can_still_read_the_log_after_a_newer_one_has_taken_a_job` is expected to fail. It reads the log with the fields that a submission had in `f97c0a9`.

**Cost.** None.
