# Running a failed job again

**Problem.** An id named one job for good. A scheduler that ran a failed night again with the same id got the old failure, even after the missing files had come.

**Decision.** With `--retry`, a submission takes the place of a job that has failed or was cancelled. It is an ordinary `Submitted` entry with a new key, so it
gets a new listing, claim and token, and nothing of the failed run counts in it. It may have other options or code, since a rebuilt program or more
workers are the usual remedies. A job that is open or done is left alone. A request that is repeated after a lost reply has the same submission key, so it
retries once. The failed run's report and history are replaced.

A submitter uploads the program and the listing before the leader has ruled, and those files do not have the job's key in their names. The failed run's folder is emptied
at its end, once more a failure timeout later, and at any later time by a deposed leader. Waiting for that would not cover the deposed leader, so a submission
with `--retry` uses the folder `jobs/ID@SUBMISSION`. The ledger remembers the earlier runs' folders, so that any leader's sweep removes what is left in them.
