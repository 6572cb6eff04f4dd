# Reports about evictions and scheduling that were examined, and led to no change

Each was traced through the code and the records that the repository has. None was reproduced on real processes.

**A job made room for one that the checker did not find ahead of it** ([the record](checking-0.2.md) is lost). `scheduler::schedule` sorts the jobs once, and takes victims only from those after the claimant.
Nothing else gives that reason, and the simulator's `--priorities` checks the order under faults. The audit's checker reports the same words for a job that is missing from its record, which is the likeliest explanation.

**Starved workers go at load averages over 500, and the first pause of over a second costs a rollback.** A process that neither the leader nor any peer hears cannot be told from a frozen one until it speaks again.
So noticing a freeze within a second and sparing a pause of that length exclude each other. The wait grows with the share at stake and with the pauses that have been seen, and operators can raise it.

**Hosts at half speed kept their shares for 51 minutes** ([the run](lean.md)). Its one move took 213 s, and a superstep 36 s. Relief could have saved about 12 s of each, so it needed some 18 supersteps to earn a move
and as many to win it back. The job's 54 were split by a recovery, and its last attempt had 19. The workers were also at their memory limit, and a move must leave a tenth free. The rules therefore explain it.

**Machines that die milliseconds apart cost two attempts.** The leader cannot know that a second loss is coming. Both attempts resume from the same checkpoint, and a longer wait would delay every single loss.

**A third transfer was counted under a bound of two** ([the runs](runs-under-faults.md)). A lost worker's permit goes to another, and nobody can stop the transfer of one that then wakes.
Keeping that permit would let one frozen worker stop all saving. The guarantees state the exception, and no upload begins until the count is back within the bound.

**The bound on the store's traffic leaves out input and output.** The guarantees say so. Permits for those would be a new feature, and would make every load and every write slower.
