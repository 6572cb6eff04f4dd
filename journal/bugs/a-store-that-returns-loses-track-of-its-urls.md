# A store that returns to a former URL loses track of its backups and its jobs

**Harm:** a backup passes for its store, and a job is done in the wrong place. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A store was moved from A to B, and then back.

- With `store alias` after each move, a backup that was taken at B and put there again passed for the store, although the user had the note of the move. Its coordinator started, and cancelled a job that the live cluster was running. After a move to a third path it is refused.
- The return needs no alias. But without one, the jobs whose files lay in the store kept their paths under B, and waited for ever.
- After such a return, the store was moved to B again, with an alias. A later job asked for an output under A. After a restart it was done with its output under B.

**Cause.** `up_to_date` in `crates/node/src/identity.rs` skips a noted URL that the backup has among its former ones. A return without an alias leaves B listed, so nothing is followed from there. `note_return` forgets when the store left A, and the next alias records that only if it retires a URL, which it then does not.

**Fix.** The identity counts its moves, so of two that have each left the other's URL, the backup is the one with fewer.
Only a coordinator's start now records when the store left a URL, whatever command came before.

**Test.** The tests of `python/tests/test_store_returns.py`.

**Cost.** `identity` has a further field. The first start after a move watches the beacons for 2.5 s more.

**Later.** Jobs followed a return only once `store alias` had been run, since a coordinator at a former URL may be on another machine's mount. [Nothing is followed any more](../places.md), and no start records when the store left a URL.
`test_pythons_job_follows_a_store_that_returns_without_an_alias` covers the return.
