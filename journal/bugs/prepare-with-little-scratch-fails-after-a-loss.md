# A `prepare` with little scratch space fails after a loss

**Harm:** a needless failure. **Status:** open. **Found by:** a tester of the loader.

**How it showed.** Three workers prepared a road graph under a `--scratch-limit` too low for the parsed input. One was killed during the renumbering. In the second attempt the survivors panicked with "no entry found for key", and the job failed. Release 0.2.1 finishes it.

**Likely cause.** `Preparer::run` remembers its splits before `Spools::splits_for_attempt` forgets every spool that is not whole. Those splits are dealt out afresh, but `stage_edges` still uses the first list.

**Test.** `test_a_prepare_with_little_scratch_space_survives_a_loss` is expected to fail. It runs only with `--runxfail`.
