# After an upgrade, the first new job took away the way to resume a paused job of the old build

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. A job ran on `f97c0a9`, and paused when a newer coordinator took over. Its reason said to start the old build again. Once any new job had run,
the old coordinator refused the store, so the paused job could only be submitted anew.

**Cause.** A release refuses a log that has a field which it does not know, lest it misread the entry. A newer leader logged such fields whether or not a job of an older protocol was open.

**Fix.** A job's start now names its build's protocol. A start that names none is from an earlier protocol, since the protocol changed together with this fix. While a job of another protocol is open and not yet committed,
a leader refuses submissions and starts no queued job. The reason names the job and its build, and says to finish it, cancel it, or use another store. Jobs of the same protocol need no old coordinator, so they hold up nothing.
The leader may still end the older release's jobs. Those entries have a new field only if such a job's commit has been damaged or lost.

The releases that exist cannot be taught the fields, and these ways were rejected:

- The newer leader could leave its fields out. They are what keeps an output from a bare mount point, and a retraction from another's files.
- It could refuse submissions while any job of another build is open. That would also hit every upgrade whose jobs can go on.
- `FORMAT` could be raised with each new field, so that the newer release left the store alone. Every such upgrade would then need a new store, and forget which ids have run. It stays 2 because it says what a
  newer release can read. An older one refuses an unknown field by name, whatever the number.

That refusal has since been removed. [Every change to a stored type now raises the format](../migrations.md), so builds that share a format read each other's entries,
and a job of another build holds up no other.

**Test.** `a_paused_job_of_another_build_holds_up_no_other_and_resumes_once_its_build_is_back`.

**Cost.** None.
