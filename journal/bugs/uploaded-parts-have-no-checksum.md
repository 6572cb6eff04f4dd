# Parts on S3 have no checksum, so a move vouches for another job's output

**Harm:** a wrong answer, and sound outputs that are disowned. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** All of these take two workers or more, and none shows with one.

- Two jobs wrote parts of equal sizes to one folder in a store on S3, one after the other. `wait` refused the first job, as it should. After the store had been moved, `wait` and `submit` succeeded for that job, over the second one's files.
- A store on S3 was restored at its own URL. Its untouched outputs, and Python's results, then counted as "replaced or changed".
- A reader renamed the parts within the folder as soon as `_SUCCESS` appeared. The job failed, and removed its marker.

**Cause.** `seal` in `crates/executor/src/output.rs` records no checksum for a part that waits as an upload, which all but the first do. So `find_output` in `crates/node/src/coordinator/relocation.rs` accepts any files of the right sizes at a new URL, and none at the old one. `was_taken` in `crates/control/src/output/aftermath.rs` cannot recognise such a part under another name.

**Fix.** None yet.

**Test.** Three cases in `audit/aimed/test_uploaded_parts.py` pass with one worker, and are expected to fail with two.

**Cost.** None.
