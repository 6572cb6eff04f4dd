# A short DIMACS or Matrix Market file that declared huge sizes hung its job

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With two threads the job stayed loading, and filled its scratch disk.

**Cause.** The first split found the count wrong, but the worker waited for the others, which were listing their shares
of 10^15 vertices.

**Fix.** Every split fails if the file is too short for the entries that it declares. The vertices were already bounded
by the entries.

**Test.** `no_split_lists_the_vertices_of_a_file_that_is_too_short_for_its_counts`

**Cost.** None.
