# A worker with notice left although it was needed

**Harm:** starting over, or a needless rollback. **Status:** fixed. **Found by:** the simulator, and a tester of checkpoints.

**How it showed.** In seed 1799452823016 of `--peers`, a worker left at the instant of its notice with a fragment that the leader counted on. Leavers also quit in the middle of the last upload once one of them was gone. A notice of 2 s was not used, and a sync of 4 s defeated a hand-over.

**Cause.** Any directive could clear the flag that kept a worker, even one from before its notice. The leader overlooked an upload that only the store and the workers together could finish. A fixed 2 s came off every notice. A segment was reported only after its sync.

**Fix.** A worker with files leaves only on an answer to its latest request, which gets a new number with each file. The target of an upload keeps its holders. At most a quarter of the notice is kept for exiting. A segment whose sync takes over a second is reported as volatile meanwhile.

**Test.** `a_leaver_takes_no_directive_from_before_its_notice_for_a_dismissal`, `leavers_finish_an_upload_of_which_the_store_has_a_lost_workers_segment` and `a_notice_of_two_seconds_is_enough_for_a_move`. No test slows a sync.

**Cost.** Leaving takes one round trip more. The protocol has changed.
