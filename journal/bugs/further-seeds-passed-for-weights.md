# Seeds on one line, or row numbers, passed for weights

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** The line `5 7 9` gave one seed with the weight 7. In `index,id` the row numbers became weights, or `wcc`'s labels.

**Cause.** A table that was refused as bare ids was read again by the looser rules for initial values.

**Fix.** Seeds keep the rule against several ids on a line. A leading `index` is no value, and a `score` beside other columns is no label.

**Test.** `neither_row_numbers_nor_further_seeds_pass_for_values`.

**Cost.** A lone seed with a whole weight needs a header or `--seed-columns`.
