# An interpreted job fails on the free workers while those with Python are busy

**Harm:** a needless failure. **Status:** open. **Found by:** a tester of outputs and the queue.

**How it showed.** Two machines had Python, and two had none. While a job ran on the first two, an interpreted job started on the others and failed with "cannot interpret the program". On an idle cluster it was done.

**Likely cause.** Once two machines have failed, `Blame::extent` counts as untried only the members and the spares that are free now. With none free, the failure passes for the job's own.

**Test.** `test_an_interpreted_job_waits_for_the_busy_workers_that_have_python` is expected to fail. It runs only with `--runxfail`.
