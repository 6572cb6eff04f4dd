# A graph with one hub pauses at the loss of a nearly empty worker

**Harm:** a job stops until a worker returns. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** `pagerank --weighted` ran on four workers of 450 MiB, and one page had 4 million out-links. Its worker peaked at about 310 MiB, and the others at under 100. One of those was killed, and the job paused for memory, although either light survivor could hold the lost share.

**Likely cause.** The leader keeps one footprint for the whole job, with each figure from the member that needed the most (`cut_to_fit`). So every partition is taken to cost as much as those of the hub's worker.

**Test.** `test_a_job_with_a_hub_goes_on_without_its_lightest_worker` is expected to fail. It runs only with `--runxfail`.

**A fix that was undone.** `5fba9118` priced each survivor by its own footprint, where the job's would have paused it. The hub's job then went on.
But so did a job whose six survivors had too little scratch space, and that one could keep no checkpoint: `a_quarter_of_the_machines_is_spread_over_the_rest_or_waited_for_if_their_disks_are_too_small` failed.
The next try should take only the memory from a survivor's own footprint.
