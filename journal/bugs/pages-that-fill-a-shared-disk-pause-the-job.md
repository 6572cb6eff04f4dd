# A job whose own pages filled a shared scratch disk waited instead of failing

**Harm:** time. **Status:** fixed. **Found by:** `a_job_whose_messages_outgrow_the_scratch_disks_fails_and_says_so`, on an incremental build.

**How it showed.** Two workers shared a scratch disk that had room for the pages of either, but not of both. Each was called unfit in turn, and the job paused and tried again for ever.

**Cause.** Each worker is admitted by the whole disk's room, and only a spill of messages asked whose fault a full disk is.

**Fix.** Pages, messages and admission ask one `DiskGauge`. As an attempt begins, the members tell each other what they have on which device, and the rest of a disk is other programs'.
If there is no such rest, a lack of room is the job's own, and the job fails after a few attempts. A job that resumes from a checkpoint and is refused at admission still waits, since it has work to lose.
The same worker may always be the last to write, so the leader no longer hopes for another that has the same disk and no higher limits.

**What failed.** A member used to take its siblings to have as much on the disk as itself. But one keeps its pages when the other fails, and those then passed for a stranger's files, so the job still waited.
Two narrower rules for admission, an equal share of the disk and the disk less the siblings' pages, never had a fair trial: they mistook every disk for a `--scratch-limit`, since a worker's limit is by default its disk's size.

**Test.** `a_job_whose_pages_outgrow_a_shared_scratch_disk_fails_and_says_so` and `one_worker_that_keeps_finding_its_disk_full_fails_the_job_only_if_the_others_share_that_disk`.

**Cost.** Each attempt's first round carries up to 20 bytes more for each member. A new job that only its siblings' spools keep from being admitted now fails, and says what it needs.
