# The record of many files' change times fills an executor's memory

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to input.

**How it showed.** With 160,000 files, each executor took about 450 bytes more for each, outside its budget. No release had this.

**Cause.** The record was a tree of wide entries, and the reader of each table copied all of it.

**Fix.** It is a sorted list, whatever is only compared is hashed, and a reader copies only the entries of its table.

**Test.** `a_table_is_hashed_whole_beside_a_graph_that_is_too_large_for_that`.

**Cost.** An entry takes 88 bytes, which like the rest of the listing lie outside the budget.
