# A folder whose source was only in a partition's name was read as another graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `src=5/2024/part-0.csv` was read, and so was `src=5/part-0.csv` with `--columns 1,2`.

**Cause.** The check stopped at the first folder without `=`, and was skipped whenever columns were given.

**Fix.** Every folder of the path is looked at. Only names, or positions written as `position:1`, skip the check.

**Test.** `a_column_in_the_path_is_found_above_plain_folders_and_despite_positions`

**Cost.** None.
