# Losses that came faster than a replay stopped the job

**Harm:** no progress while the losses went on. **Status:** fixed. **Found by:** a reviewer of the changes in 0.3.0.

**How it showed.** Four workers computed for 30 s with a long `--checkpoint-every`. Then one was killed every two seconds. Each attempt began to replay from the same checkpoint and was ended before it was through. With `--repeatable`, which turns replay off, the job advanced.

**Cause.** No checkpoint can be taken within a replay, since the survivors no longer have their values of that superstep. The leader shortens the interval after fruitless attempts, but only an attempt that gets past its replay can use that.

**Fix.** The members replay from one checkpoint three times at most, and then roll back to it. The count travels with the offer of a log, so it outlasts any one worker. It counts the replays that were finished too, because one that ends just before each loss leaves no time for a checkpoint either.

**Test.** `members_roll_back_rather_than_replay_from_one_checkpoint_for_a_fourth_time`. The simulator now draws a replay's speed for each job, where a replay was always eight times as quick as the first run.
That alone does not show the bug: without the fix, none of 4,000 seeds failed, nor any of 2,500 whose storms could begin later. The likely reason is that its logs are often damaged on purpose, which ends in a rollback too.
On real processes, the case above had its first checkpoint after the fourth loss.

**Cost.** A fourth loss before any new checkpoint is safe makes all workers compute again.
