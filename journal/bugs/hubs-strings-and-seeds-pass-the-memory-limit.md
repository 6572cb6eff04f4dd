# A hub, prepared strings or a table of seeds passed the memory limit

**Harm:** memory. **Status:** fixed. **Found by:** a tester of the engine.

**How it showed.** A weighted hub of six million edges took 800 MiB under a limit of 600. A prepared graph of strings took 360 under 160 before it was
refused. Sixteen million seeds took 713 under 620.

**Cause.** A builder kept every buffer until its partition was in pages. The strings of a prepared graph were counted as pages, which can go to
scratch. Seeds and targets were read after the memory had been divided.

**Fix.** A builder frees each buffer of a large partition after its last use, and a partition that holds a whole hub is no longer taken for one of
average size. Strings are admitted before they are read. The supersteps are admitted again beside the seeds and targets.

**Test.** `a_whole_hub_with_weights_is_laid_out_in_the_advised_memory`, `the_strings_of_a_prepared_graph_are_refused_before_they_are_read` and
`a_seed_for_every_vertex_is_counted_or_refused`.

**Cost.** Jobs that ran only by passing their limit are refused.
