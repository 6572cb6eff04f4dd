# The last checkpoint, and outputs that cannot be written

## Writing beside the last checkpoint

**The problem.** On 800 workers the members waited 15.4 s for their last checkpoint to be protected, and then wrote their parts in 3.8 s.

A machine's final values are safe once they are in fragments or in its part. So waiting does not shorten the time in which its loss costs supersteps: that was 15 s, and without the wait it is 4.

| Option | Delay | A machine that is lost with its disk |
|---|--:|---|
| Wait for the protection | 15.4 s | Costs supersteps for 15 s, and none while the job is `writing` |
| Never wait | 0 | Costs supersteps until its part is staged, even in a job whose protection takes milliseconds |
| **Wait only if the protection is expected within a second** | 0 to 1 s | As the first for a small state, and as the second for a large one |

The last is built. Its gain on 800 workers has not been measured. A test that kills a machine as soon as a large job shows `writing` now meets a rollback to the checkpoint before, where it used to cost 13 s.
Only a quicker protection or a cheaper rollback can mend that.

## Giving up the workers

**The problem.** A job whose output's disk was full [kept its workers for ever](bugs/a-job-that-cannot-write-holds-up-the-queue.md).

It now yields to a waiting job after a minute, as a committed job always has, plus the time of the work that no safe checkpoint holds. That one rule covers a complete last checkpoint, one that cannot be completed, and `--checkpoint-every 0`.

| How it learns that the output is mended | Outcome |
|---|---|
| The leader writes a probe | Not built. A disk may have room for a probe and none for the parts, and workers may lack a right that the leader has |
| It tries again after a pause that doubles | Not built. Two blocked jobs would each wait for hours on an idle cluster |
| **It tries again after four minutes, or at once if nobody needs the workers. Only its right to pause a running job comes ever more rarely** | Chosen. In a scripted hour, the other job ran for at least 50 of 64 minutes |

A new leader forgets those times, so a takeover can cost the running job one more pause.
