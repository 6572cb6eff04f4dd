# A failed job leaves `_SUCCESS` if it cannot prove that the marker is its own, recent and false

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of [the removal of false markers](failed-job-leaves-its-marker-over-a-replaced-part.md).

**How it showed.** Another program replaces a part at about the time that `_SUCCESS` appears. The job fails and names that part, but the marker stays, so a reader that goes by it alone would take the wrong part.
That takes a bucket that drops an object's metadata, a marker that has been copied back without its label, or a staged marker that is gone, as after a restore of the store.

**Cause.** A job removes only what it can prove to be its own, and one empty file is like another. Without its source, a marker may also have been there for long, and the output's owner may have changed the parts since.
A job that has begun to take its commit back cannot be done any more, so it too leaves the marker if it must fail while the parts are intact.

**Fix.** There is none for these cases. [A link to the staged source proves the marker on a disk](marker-taken-from-a-whole-output.md), but a bucket has no links. To remove a marker without proof
could take it from another job's finished result, which is worse. Where other programs may write into an output, a reader should wait until the job is `done`.

**Test.** `in_a_bucket_without_labels_a_job_that_fails_leaves_no_marker` (machines) is expected to fail.

**Cost.** None.
