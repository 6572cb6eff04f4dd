# A client names its files by a URL that a move has retired

**Harm:** a job is done in the wrong place, fails, or never ends. **Status:** open. **Found by:** a tester of moved stores.

**How it showed.** A store was moved by the manual's steps. A job whose output lay in the store was submitted while the first coordinator was starting there. In a bucket the job was done and `wait` exited with 0, but the answer lay under the old URL.
On a disk the job waited for its token without end, or failed if its input lay in the store too. Nothing goes wrong if the leader is up first, or in `eff07101`.

A job also pauses without end if the leader runs on another machine's mount, which the move has retired, and the client and the workers have the store's first URL. It is done without the move, and in `eff07101`.

**Cause.** `ask_until_answered` in `crates/node/src/client/mod.rs` translates a job's paths once, by the first beacon that it reads, even if that leader has left.
`Alias::of` in `crates/node/src/client/places.rs` takes a beacon's URL as it is if the identity does not list it, as it does not a retired one.

**Fix.** None yet.

**Test.** `test_a_client_that_waits_for_the_first_leader_after_a_move_keeps_its_paths` and `test_a_client_at_the_first_url_keeps_its_paths_under_a_leader_on_another_mount` are expected to fail, and so is the case in `audit/aimed/test_early_clients.py`.

**Cost.** None so far.
