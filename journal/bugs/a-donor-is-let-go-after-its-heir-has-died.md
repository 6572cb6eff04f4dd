# A donor with notice was sent away although an owner that had got its states had died

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the fixes, and the simulator (`--trace 1823008144` at `0252a7d`).

**How it showed.** Found during the fixes. A worker of a paused job got SIGTERM and handed its states on. Its heir was killed within a tenth of a second. The leader saw that, logged the pause and dismissed the donor,
which had the only copies left. The job went back to the store's checkpoint.

**Cause.** A donor counted as needless once the owners had got the states, whatever became of those owners.

**Fix.** It is needless only while all owners are present and sound. Otherwise it hands its states on again, within the time of its notice.

**Test.** `a_paused_job_keeps_its_checkpoint_if_a_worker_is_lost_just_after_a_leaver_has_handed_on` (machines).

**Cost.** Such a donor stays for one more attempt.
