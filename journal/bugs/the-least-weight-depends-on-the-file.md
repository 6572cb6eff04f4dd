# `--min-weight` depended on an edge's file, and filtered nothing without weights

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors, and by reading the code.

**How it showed.** An Iceberg column was widened from `float` to `double`. Of two equal weights, the one in the older file passed the threshold and the other did not. With two `--columns`, every edge weighed 1 and passed.

**Cause.** The threshold was rounded to the type of each file by itself, and nothing asked whether any weight was read.

**Fix.** The listing finds the types of all files, and the threshold counts in each of those for every file. A Delta or Iceberg table has a type of its own, which the engine does not know, so one with narrower files is refused, with the way through its library.
The option is refused if no column is chosen for the weights, or if a file without a header begins without any.

The first fix compared in the widest type. That would silently have dropped the 32-bit weights at the threshold from a mixed folder, which the manual promises to keep.

**Tests.** `the_least_weight_is_compared_in_the_columns_own_type`, `a_least_weight_is_refused_where_no_weight_is_read` and `test_a_threshold_is_not_compared_in_a_type_that_the_table_no_longer_has`.

**Cost.** With the option, the listing reads the footers of up to 256 files, or else of one for each write.

**Limits.** An empty cell in a column of weights is still a weight of 1, as the manual says, and passes a threshold of 1 or less.
