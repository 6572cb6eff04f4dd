# One disk whose syncs failed ended all protection in silence

**Harm:** starting over. **Status:** fixed. **Found by:** a reading of the code, and then on real processes.

**How it showed.** A spare joined whose every `fsync` gave an input/output error. For the 40 s that it was watched, the job protected no new checkpoint.

**Cause.** The spare acknowledged each fragment, and deleted it when the sync failed. Its senders saw only successes, so the leader kept ordering the same fragments.

**Fix.** A failed sync is reported as a refusal, so the worker gets no fragments and its files count for no protection. The file stays readable for as long as its checksums hold, so a member's segment can still be spread to the others.

**Test.** `a_file_whose_sync_fails_stays_readable_and_its_worker_takes_no_more`, and on real processes `audit/aimed/test_syncs.py`.

**Cost.** Such a worker is tried again every 30 s, which has one checkpoint's fragments sent twice.
