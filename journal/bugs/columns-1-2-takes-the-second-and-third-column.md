# `--columns 1,2` read the second and third columns of a table that pandas had numbered from 0

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A Parquet file with the columns `0, 1, 2, 3` was refused with the advice to pass `--columns 1,2`.
With that option the job read the target and the weight as its edges, and was done. `--vertex-column` and
`--initial-columns` did the same.

**Cause.** Names were tried first, and nothing noticed that the same words were valid positions of other columns.

**Fix.** Such a choice is refused. `name:1` and `position:1` say which is meant, and the Python package uses the first
for its tables.

**Test.** `numbers_that_could_be_names_or_positions_are_refused`

**Cost.** Such a file needs the longer spelling.
