# A graph with one hub pauses at the loss of a nearly empty worker

**Harm:** a job stops until a worker returns. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** `pagerank --weighted` ran on four workers of 450 MiB, and one page had 4 million out-links. Its worker peaked at about 310 MiB, and the others at under 100. One of those was killed, and the job paused for memory, although either light survivor could hold the lost share.

**Likely cause.** The leader keeps one footprint for the whole job, with each figure from the member that needed the most (`cut_to_fit`). So every partition is taken to cost as much as those of the hub's worker.

**Test.** `test_a_job_with_a_hub_goes_on_without_its_lightest_worker` is expected to fail. It runs only with `--runxfail`.
