# Frames in chunks were read as a graph of their columns' names

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** `wcc(pandas.read_csv(file, chunksize=1000))` was done, with the two vertices `src` and `dst`.

**Cause.** Each item of an iterable was taken for a row. A frame has `keys`, as a database's row does, and iterating over it gives those names.

**Fix.** An item with more than one dimension is no row, so the call is refused with the advice to join the tables.

**Test.** `test_frames_in_chunks_are_no_rows_of_their_columns_names`.

**Cost.** None.
