# In a bucket, a job that fails on a part that was replaced during the marker's copy leaves `_SUCCESS`

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of [the fix for altered parts](marker-follows-a-part-altered-during-an-outage.md).

**How it showed.** S3 answered the copy of `_SUCCESS` with 503 for some seconds, and another program overwrote a published part meanwhile. In 4 of 4 runs the job failed and named that part, but
`_SUCCESS` stayed, so a reader that goes by the marker alone would take the wrong part. Before that fix, the job was done with it.

**Cause.** The S3 client retries a 503 within one try of the copy, so no check lies between those requests. The check after the marker finds a file that is not the job's own. That fails the job
without a retraction, since the file is not the job's to delete, and only a retraction removes a marker.

**Fix.** There is none yet, and none has been tried. The job should remove its own marker before it fails. But a file may leave an output only by way of an eraser that the log names, or else a sleeper could remove the marker of a later job.
So it takes a new kind of retraction, which removes only the marker and ends in a failure, and which a new leader can finish.
Where other programs may write into an output, a reader should wait until the job is `done`.

**Test.** `a_job_that_fails_on_a_part_that_was_replaced_during_the_markers_copy_leaves_no_marker` (machines) is expected to fail.

**Cost.** None.
