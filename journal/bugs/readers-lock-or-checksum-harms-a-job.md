# A reader's lock or checksum in an output held or failed its job

**Harm:** a hang, or a failed job. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** An editor's lock, which is a link that leads nowhere, left a job paused just after `_SUCCESS`. A file `part-00000.md5` failed it, which it had not at `eff07101`.

**Cause.** Any such link failed a listing, and any name that began like that of a part counted as a further part.

**Fix.** A hidden link that leads nowhere is skipped. A further part must have the extension of a table.

**Test.** `an_editors_lock_does_not_fail_the_listing_of_an_output` and `a_further_part_under_the_marker_fails_the_job_unless_it_is_a_readers_copy_and_no_part_is_removed`.

**Cost.** None.
