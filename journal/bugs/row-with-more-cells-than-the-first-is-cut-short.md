# A row with more cells than the first was cut short

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With `--columns 1,2`, a URL with a comma became an edge between its halves. In `--vertices`, `3,000`
was the vertex 3.

**Cause.** Edges without a header could always have three cells, and vertices and initial values any number.

**Fix.** With two columns given, no row may be wider than the first. Vertices and initial values are held to their first
row, except for a label of several words. Spare columns that could be the ids need an option.

**Test.** `a_row_with_more_cells_than_the_first_is_refused` and `what_is_not_a_whole_set_of_ids_and_numbers_is_refused`

**Cost.** Lists whose rows differ in these ways are refused.
