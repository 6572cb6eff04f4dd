# A client names its files by the beacon of a leader from before a move

**Harm:** a job is done in the wrong place, fails, or never ends. **Status:** fixed. **Found by:** a tester of moved stores.

**How it showed.** A store was moved by the manual's steps. A job whose output lay in the store was submitted while the first coordinator was starting there. In a bucket the job was done and `wait` exited with 0, but the answer lay under the old URL.
On a disk the job waited for its token without end, or failed if its input lay in the store too. Nothing goes wrong if the leader is up first, or in `eff07101`.

**Cause.** `ask_until_answered` in `crates/node/src/client/mod.rs` translated a job's paths by the first beacon that it read, even if that leader had left.

**Fix.** A client translates just before it first sends the job, when the leader is known to be alive and to write to this store. It still does so only once, since a repetition with other paths would be refused.

**Test.** `test_a_client_that_waits_for_the_first_leader_after_a_move_keeps_its_paths`, and the case in `audit/aimed/test_early_clients.py`.

**Cost.** None.
