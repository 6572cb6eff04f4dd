# A former member that reached nobody ended all protection in silence

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of wide clusters, who saw it once, and then a test of the state machines.

**How it showed.** A job went on without machines that were cut off from it but still reached the leader. From then on no checkpoint was protected.

**Cause.** The leader first wanted to repair the checkpoint that the job had resumed from, and asked the former member to send its segment. It blamed the failures on the receivers, until no worker counted as a keeper. It never turned to a newer checkpoint.

**Fix.** While a job computes, only a member's failure is held against a receiver. If another worker fails, the leader protects the next checkpoint instead, of which the members have every segment.

**Test.** `a_former_member_that_reaches_nobody_does_not_keep_newer_checkpoints_from_being_protected`.

**Cost.** A repair may be dropped for a passing failure, if a newer checkpoint is waiting.
