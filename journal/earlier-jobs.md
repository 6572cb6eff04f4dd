# Submitting a job that has already run

**The problem.** At `cfb7f4f` we ran a job under `--job-id`, removed its output, changed its input and ran it again. The command printed
"wcc is done" and there was no output. The same id must still give the same job, since that is what makes a retry safe.

**Who looks at the output.** The client could list it, but a client needs only the store, and may not have the output's mount or credentials.
The coordinator has published the files, so it can reach them. The client asks it once a job is done.

**What it compares.** `_SUCCESS` alone misses a removed part. Names and sizes miss another job's output: the test runs the same job again into
the emptied folder. The output may hold no marker file of ours, and hashing the content would read all of it for each `wait`. So after
publishing, the leader lists the folder once and logs the number of files and a hash of their names, sizes and versions. The price is that a
copy which does not keep modification times counts as changed.

**A changed input.** A warning with exit code 0 would let a nightly script take yesterday's answer for today's. So `submit` and `run` fail,
as they already did for other options under the same id. `wait` asks only about the job, and does not look at the input. An input that is gone
gives only a warning, because removing the input of a finished job is ordinary.

**Telling a retry from a later submission.** A client repeats its request when a reply is lost, and that must not be reported as an earlier job. Asking
for the status first would race with other clients. Each submission now carries a random key, which is logged with the job.

**What failed.** The options in the status were first a `serde_json` map. That made every crate depend on `serde_json`, whose
comparisons with integers broke type inference in an unrelated test. They are now a small enum of our own.
