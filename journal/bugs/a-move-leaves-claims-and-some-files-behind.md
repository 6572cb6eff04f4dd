# A move leaves the claims and some files of open jobs behind

**Harm:** jobs pause, fail or are done in the wrong place. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Each of these followed one move by the manual's steps.

| The case | What happened | Cause |
|---|---|---|
| A copy was adopted while the moved store ran a job | `resume` in the copy was accepted | The claim still names the old URL, where `check_stopped` finds no beacons |
| The store went from a disk to a bucket | Jobs paused because their inputs in the store had "vanished" | `lasting_facts` compares a bucket's versions with a disk's |
| The input was named through a link to the store, which was moved by `tar` | The job failed because its input had "changed" | `path_of` knows only the store's real URLs |
| The leader stopped before it had claimed an output at the store's top | On a disk the job waited for its token. In a bucket it was done under the old URL | `new_url` follows only a folder that holds something |

**Cause.** The first function is in `crates/control/src/output/original.rs`, and the others are in `crates/node/src/coordinator/relocation.rs`.

**Fix.** A copy also watches the beacons at the URL that the original had when it was copied. The store's URL as the coordinator was given it counts as one of the store's.
An output follows its token, and one that has no claim yet follows unless something of it has stayed behind. A small input is recognised by the hashes of its content in the job's fingerprint.
An input that no fingerprint of its content covers is [still left behind](inputs-in-a-store-are-followed-to-the-wrong-place.md) by a move into a bucket.

**Test.** The tests of `python/tests/test_store_returns.py`, the last case in `audit/aimed/test_uploaded_parts.py`, and `a_queued_job_waits_for_its_input_at_the_given_path_after_its_store_has_moved_into_a_bucket`.

**Cost.** A coordinator reads an open job's small input at its start, if the times of its files in the store have changed.
