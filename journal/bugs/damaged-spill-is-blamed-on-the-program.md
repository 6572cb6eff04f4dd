# Damage to spilled messages fails the job, and is blamed on its program

**Harm:** one worker's disk fails a job, which deletes its checkpoints (P426, P429, P7). **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A program without a combiner took the mean of each woken vertex's messages. Eight bytes of one worker's spilled messages were
overwritten. The job failed on its first attempt with "ZeroDivisionError", although it had a checkpoint and two sound workers. Without the damage it
was done. A program that does not mind missing messages recovered from the same damage.

**Cause.** A `Merge` in `spill/sorter.rs` passes over a run that it cannot read, and gives the error only when it is finished. `ShardState::compute`
meanwhile calls the program with the messages that are left. If the program then raises, that fatal error unwinds past `Merge::finish`.
A read that fails outright takes the same path.

**Fix.** No vertex is called once a run has failed. If the call that was reading it raises, the error of the disk counts instead.

**Test.** `test_p426_damage_to_spilled_messages_costs_only_a_recovery` in `audit/aimed/test_engine.py`.

**Cost.** None.
