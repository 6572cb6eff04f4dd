# Parts on S3 have no checksum, so a move vouches for another job's output

**Harm:** a wrong answer, and sound outputs that are disowned. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** All of these take two workers or more, and none shows with one.

- Two jobs wrote parts of equal sizes to one folder in a store on S3, one after the other. `wait` refused the first job, as it should. After the store had been moved, `wait` and `submit` succeeded for that job, over the second one's files.
- A store on S3 was restored at its own URL. Its untouched outputs, and Python's results, then counted as "replaced or changed".
- A reader renamed the parts within the folder as soon as `_SUCCESS` appeared. The job failed, and removed its marker.

**Cause.** `seal` in `crates/executor/src/output.rs` records no checksum for a part that waits as an upload, which all but the first do. So `find_output` in `crates/node/src/coordinator/relocation.rs` accepts any files of the right sizes at a new URL, and none at the old one. `was_taken` in `crates/control/src/output/aftermath.rs` cannot recognise such a part under another name.

**Fix.** The commit has the checksum of each upload too, which its writer had computed anyway. It is used only where a part's version or origin no longer tells, so publishing reads nothing more.
An output whose commit lacks checksums is recognised only in a client's folder, into which no other job writes.

**Cost.** The log has a further field. After a move of a store on S3, the first coordinator reads the outputs in it. One that `eff07101` wrote there counts as changed, as it did under that release.

**What was left.** If a bucket's store is restored at its own URL, and holds nothing of Python's, a finished output in it still counts as changed. Its files are untouched, and the same happens to any output outside the store that is copied back.
A coordinator looks for such outputs only if it knows that the store holds some, and a bucket's top cannot be sampled like a folder's. Looking at every start would read the log twice, and [a slow start has cost work before](a-rollout-outruns-a-long-log.md).

**How it was closed.** `wait` [reads an output whose versions have changed](../readers-and-the-marker.md#outputs-that-have-been-copied), each time, and judges it by its checksums.

**Test.** `an_output_in_a_bucket_is_known_by_its_content_after_its_store_has_moved` and `an_output_in_a_store_outlasts_a_restore_of_its_bucket`.
