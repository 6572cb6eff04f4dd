# A survivor passed its memory limit after a dozen recoveries

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester who killed one worker of a job again and again.

**How it showed.** With `--memory 64MiB`, the survivors of a `cdlp` job whose messages did not spill had a peak of 49 MiB at first, 66 after 10 recoveries and 79 after 50.

**Cause.** The allocator keeps what supersteps free, in an arena for each thread. Each attempt has new threads, which get other arenas, so in the end every arena kept as much as the busiest thread had needed.

**Fix.** An executor looks at its size between supersteps. Once that is within 32 MiB and a thirty-second of its limit, it frees eagerly for the rest of the job, and an arena keeps at most 512 KiB.
The first try freed eagerly only as loading does. That left up to 4 MiB in each arena, and the peak still rose.

**Test.** `survivors_stay_within_their_memory_through_many_recoveries`.

**Cost.** A read of `/proc/self/status` every 10 ms at most. Near the limit, supersteps fault their pages in afresh, as those that spill always have.
