# Labels for a prepared graph of strings take a worker past its memory limit

**Harm:** a worker exceeds `--memory`, which can get its container killed. **Status:** fixed. **Found by:** a tester of the fixes to the readers of inputs.

**How it showed.** `wcc --initial` on a prepared graph of two million strings of 100 bytes reached about 330 MiB on a worker with a limit of 128 MiB, and was only then refused. The same edges as text were refused at 85 MiB.

**Cause.** `read_strings` in `crates/formats/src/prepared/edges.rs` makes a map of all of a split's ids, and numbers their strings, before it gives its first batch. It asks for none of that memory.

**Fix.** The reader asks for room as its map and the numbered strings grow, and before it reads each partition's strings.

**Test.** `test_a_prepared_graph_of_strings_takes_labels_within_the_memory_limit`.

**Cost.** None was measured.
