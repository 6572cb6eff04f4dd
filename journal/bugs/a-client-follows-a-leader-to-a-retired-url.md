# A client names its files by the leader's mount, which a move has retired

**Harm:** a job pauses without end. **Status:** open. **Found by:** a tester of moved stores.

**How it showed.** A store was moved on its server, which also retired the path of another machine's mount. The leader then ran with that path, and saw the new one too. The client and the workers had the new one.
A job whose files lay in the store paused without end. It is done without the move, and in `eff07101`.

**Cause.** `Alias::of` in `crates/node/src/client/places.rs` takes a beacon's URL as it is if the identity does not list it, as it does not a retired one.

**Fix.** None yet. A client that has the first URL could keep its paths. But the identity and the beacon look just the same if `store alias` was run on the client's machine while the cluster was stopped, and then only the leader's URL works.
The beacon would have to say at which of the store's URLs the leader sees it. That would also settle [a locked former place](a-client-translates-to-a-place-that-is-locked.md) and [an earlier release's store](a-third-mount-of-an-earlier-releases-store.md).

**Test.** `test_a_client_at_the_first_url_keeps_its_paths_under_a_leader_on_another_mount` is expected to fail after a move.

**Cost.** None so far.
