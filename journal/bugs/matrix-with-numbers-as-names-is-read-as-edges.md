# A 3 x 3 adjacency matrix whose columns were named "0", "1" and "2" was read as three edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. pandas' numbered columns get such names in Arrow, in Polars and in a file that is read back.

**Cause.** The shape of a frame was checked only if its labels were integers, or the names that Polars gives.

**Fix.** It is checked under these names too.

**Test.** `test_what_could_mean_another_graph_is_refused_with_advice` has three more frames.

**Cost.** Such a table needs `columns=` if it is square or has two rows.
