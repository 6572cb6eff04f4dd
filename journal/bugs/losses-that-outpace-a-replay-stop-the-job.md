# Losses that come faster than a replay stop the job

**Harm:** no progress while the losses go on. **Status:** open. **Found by:** a reviewer of the changes in 0.3.0.

**How it showed.** Four workers computed for 30 s with a long `--checkpoint-every`. Then one was killed every two seconds. Each attempt began to replay from the same checkpoint and was ended before it was through. With `--repeatable`, which turns replay off, the job advances.

**Likely cause.** A replay is one task, which can neither take a checkpoint nor stop early. `IntervalLimit` would shorten the interval, but counts only attempts that have got past their replay.

**Test.** `test_a_job_advances_although_losses_come_faster_than_it_replays` is expected to fail. It runs only with `--runxfail`.
