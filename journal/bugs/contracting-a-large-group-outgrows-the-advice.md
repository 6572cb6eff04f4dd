# Contracting a large group outgrows the advice

**Harm:** a job fails under the advised memory. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** The manual's `cluster_size` ran on a chain of 4 million edges. Under the advised 238 MiB it was refused after superstep 0 with 723 MiB. More workers do not help.

**Likely cause.** Every edge inside a group becomes the same self-loop, and those are merged only under `parallel_edges`. All lie in one partition, which is built in memory. The advice takes a graph to keep its balance.

**Test.** `test_the_advice_is_enough_to_contract_a_large_group` is expected to fail. It runs only with `--runxfail`.
