# Writes that had been overtaken stayed in the bucket

**Harm:** staged files and empty uploads stay. **Status:** fixed, but for the limits below. **Found by:** a tester, on SeaweedFS behind a proxy that delays writes.

**How it showed.** A write stalled, its duplicate won, and the job was done. The first one then landed in the staging, and stayed until the next job used that output.
And 83 jobs with 5% of their writes late left over 20 empty uploads.

**Cause.** The leader's last cleanup followed the job's end by one failure timeout, and `run` had none. The loser of an upload's start was to abort its own upload, but executors are killed when their job ends.

**Fix.** A write is overtaken only if something will remove what it leaves.

- The loser of an upload's start aborts that upload when its reply comes. If its process is gone by then, [the leader does](../hedged-requests.md#late-duplicates).
- The leader repeats the cleanup beside an output in a bucket, after pauses that double, for at least six minutes. `923f5424` waited five for a write of 8 MiB.
- A local cluster may be gone as soon as its job has ended, so it waits for staged files and witnesses.

**Test.** `a_write_that_reaches_the_bucket_late_leaves_nothing_behind`.

**Cost.** In a local cluster, a stalled start of an upload holds its writer for up to 20 s, and a stalled write to the staging for 45 s or more, both as in `923f5424`. A job that writes to a bucket gets seven to nine more cleanups, of a few requests each.

**Limits.** A new leader does not take the cleanups over. A write that lands after them, or after its own time limit in a local cluster, stays until another job uses that output.
The twin of a part that is never published stays, like an upload [whose reply is lost](a-lost-reply-leaves-an-incomplete-upload.md).
