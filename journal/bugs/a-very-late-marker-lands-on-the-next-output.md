# A copy that was over 45 s late could put `_SUCCESS` over the next job's output

**Harm:** wrong answer. **Status:** fixed on S3, and [a documented limit](../../docs/guarantees.md) on Google and Azure. **Found by:** the review of [an earlier fix](repeated-copy-marks-the-next-jobs-output.md).

**How it showed.** A server read the marker's source and then stalled. The leader tried again after 45 s, or its successor did at once. The job ended, a reader took the output away, and the next job began to publish. The first copy then marked those parts as whole.

**Why no condition can stop it.** A bucket judges a condition by the present state of the one key that is written. `_SUCCESS` must be absent just before our marker, and it must be absent while the next job publishes.
The server sees the same state both times, so a request that may succeed at the first may succeed at the second. A placeholder to match by its version would itself be `_SUCCESS`, and a condition on the source is checked when that is read.
An engine that never tries again could not finish after a lost request. One that kept the folder claimed until an answer came would lose the folder for ever with each leader that dies at that moment.

**Fix.** S3 has one request that depends on more than its key. A completion needs its upload, which it uses up, and which an abort takes away. So `_SUCCESS` is now an empty upload, with a record in the staging and a witness like any part's.
All duplicates complete the same upload. A later try has its own, and the job ends only after all that are on record have been aborted. The next job aborts any that a zombie has begun since. A claim is written in the same way.
This relies on a server's ordering a completion and an abort, as every other part already does.

**Test.** `a_marker_or_a_claim_that_reaches_the_server_after_its_job_has_ended_is_not_made`.

**Cost.** The marker takes eleven round trips instead of three, and a claim three instead of one and a listing at its release. A leader that is killed just after it has begun either leaves an empty upload to the lifecycle rule.

**Limits.**

- The first part is still a copy, because SeaweedFS lets two completions [both win](../finishing.md). If it lands in a later job's empty folder, that job fails. Beside a finished output of another format it is a stray file, which `wait` reports.
- An S3 server that drops metadata or refuses an empty piece gets a copy of the marker as before.
- Azure's uncommitted blocks are used up too, but it takes no empty block. Google's uploads could serve, but they take no condition, and we have no server to test them on. Neither was tried.
