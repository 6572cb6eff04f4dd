# One rule of blame

**Problem.** Breakdowns, crashes, refusals and overflows each had a rule for when the job fails, in one function of 130 lines. Only refusals counted busy machines, and none counted absent
ones, so [one](bugs/one-machine-still-fails-a-job-beside-busy-workers.md) [machine](bugs/lone-member-is-refused-while-others-are-down.md) could still fail a job.

**Rule.** `health/blame.rs` works out how far a trouble has spread. If it is local, the worker is excluded and the job goes on or pauses. If it is general, or the cluster has never had
a second site, the job fails. The kinds differ in a small table: the least attempts, the sites that are proof, and whether the trouble may pass. A crash in a user's code keeps its short cut.

| Option | Outcome |
|---|---|
| Fail when two machines have had the trouble | Not built. Existing tests have two bad machines of five, and three lost mounts of ten, and the job survives both |
| Exclude the whole machine for any trouble | Not built. One executor that is killed twice would cost eight workers |
| **Fail at three sites, or at all that the job has; exclude the worker** | Chosen. Every earlier scenario ends as it did, after as many attempts |

**What it made dead.** Overflows kept a list of earlier convicts, to know whether the team had ever been whole. They now count only while it could be whole. The input's faults share the notion of a site.

**What changed.** A built-in program whose executor keeps dying on the only worker that the cluster has ever had used to pause for ever. It now fails as a refused one does.
A job that has loaded waits without end for a second machine that is down, and lets other jobs pass meanwhile.

**What failed.** At first any trouble failed a job that had not loaded after eight tries. `--crowd` seed 1626000798 showed that one worker's breakdowns then failed a job, so only refusals do.

**Files too.** Changed and damaged input, misreads, failed reads of a checkpoint and stalls had five counts of when to stop doubting a worker, and two of those counted the same reads. They are now
kinds in the same table, with the same numbers. Their own modules only gather the evidence, and say what follows if the file is to blame.

**What is left.** `links.rs` and `newcomers.rs` answer another question, which end of a link is at fault, and never fail a job. A new leader knows how many workers are absent, but not their machines.
