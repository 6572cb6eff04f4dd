# Parts without a header hide a missing column, or a mix of weights

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of other tools' files.

**How it showed.** Parts without a header under a single `follower=15/` give edges from each target to its weight. After a first file without a header, one file's `length` and another's `cost` both count as the weight.

**Cause.** Files are compared only with the first, and without names that one settles nothing but positions.

**Fix.** None yet. Several such folders are refused, but one cannot be told from `experiment=15/`, which is read rightly. The second case needs the header of every file when the input is listed, which is a request for each part of every folder without headers.

**Test.** `a_source_that_is_only_in_the_path_is_refused_under_any_name` and `two_names_for_the_weight_are_refused_after_a_file_without_names` are expected to fail.

**Cost.** None.
