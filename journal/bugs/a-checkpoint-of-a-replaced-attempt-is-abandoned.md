# A checkpoint that members took while their attempt was being replaced was abandoned

**Harm:** work that no status has shown is redone. **Status:** fixed. **Found by:** a check of the promises.

**How it showed.** Members computed on without a leader after the log had replaced their attempt, and the job then started over.

**Cause.** The entry of an attempt names its checkpoint, and abandons all later ones. Nothing stopped the members while it was on its way.

**Fix.** If all members could still compute, as after an eviction or a notice, the leader halts them and chooses once they have answered. They then take no checkpoint that could be abandoned.
Members that reach each other but not the leader cannot be halted. They compute for one failure timeout at most, and no status shows what they save.

**Test.** `members_are_halted_before_the_log_replaces_their_attempt`. In the simulator, `workers_whose_leader_freezes_as_it_drops_them_take_no_checkpoint_that_is_abandoned` goes by the files on the disks.
That test again demands that no safe checkpoint is lost. It also used to demand that over 10 of its 100 jobs resume from their peers.
Members that are halted while they load take no checkpoint, so it now demands that none does, and that no whole checkpoint is abandoned.

**Cost.** One round trip. If the leader dies between the halt and the entry, its successor must roll back, where it might have carried the attempt on.
