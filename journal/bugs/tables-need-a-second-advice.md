# A job with a large table needed a second advice of memory

**Harm:** memory. **Status:** fixed. **Found by:** a test with tables of 40 to 80 times as many rows as the graph has vertices.

**How it showed.** A job that was given the advised limits was refused again, in 4 of 12 cases: a list of vertices with repeats, and seeds, repeated seeds and initial values with string ids.

**Cause.** The advice took a table to have a row for each vertex, and counted neither its strings nor the scratch space of a shuffled list of vertices.

**Fix.** Tables of seeds, targets and initial values are measured before the load, and `memory/tables.rs` works out their join. Copies of a row are dropped as they are read, and a builder drops the repeats of listed vertices as they come.
Strings that are no vertices can all go to one worker, and the advice allows for only four even shares of them.

**Test.** `test_one_advice_is_enough_whatever_a_table_holds`.

**Cost.** An attempt that starts at superstep 0 reads those three tables once more. The advice for tables of strings is higher.
