# A move leaves the claims and some files of open jobs behind

**Harm:** jobs pause, fail or are done in the wrong place. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** Each of these followed one move by the manual's steps.

| The case | What happened | Cause |
|---|---|---|
| A copy was adopted while the moved store ran a job | `resume` in the copy was accepted | The claim still names the old URL, where `check_stopped` finds no beacons |
| The store went from a disk to a bucket | Jobs paused because their inputs in the store had "vanished" | `lasting_facts` compares a bucket's versions with a disk's |
| The input was named through a link to the store, which was moved by `tar` | The job failed because its input had "changed" | `path_of` knows only the store's real URLs |
| The leader stopped before it had claimed an output at the store's top | On a disk the job waited for its token. In a bucket it was done under the old URL | `new_url` follows only a folder that holds something |

**Cause.** The first function is in `crates/control/src/output/original.rs`, and the others are in `crates/node/src/coordinator/relocation.rs`.

**Fix.** None yet.

**Test.** The last three tests in `python/tests/known_issues/test_known_returns.py` are expected to fail, and so is the last case in `audit/aimed/test_uploaded_parts.py`.

**Cost.** None.
