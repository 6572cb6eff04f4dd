# Parts without a header hide a missing column, or a mix of weights

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** Parts without a header under a single `follower=15/` give edges from each target to its weight. After a first file without a header, one file's `length` and another's `cost` both count as the weight.

**Cause.** Files are compared only with the first, and without names that one settles nothing but positions.

**Fix.** If a table's first file leaves the name or the unit of a number open, the listing keeps the headers of the other files too, and each file must agree with all.
A file without a header is refused under a folder whose key names one end of a relation, such as `follower`, `sender_id` or `parent`, with any kind of ids.

No fix is possible for one folder under any other key. `x=15/data.csv` with `16,3` is, name for name and byte for byte, an experiment's ordinary list of edges.
A graph that is partitioned by its source has a folder for each source, and several numbers under any key are refused.

**Test.** `a_source_that_is_only_in_the_name_of_one_folder_is_refused`, `two_names_for_the_weight_are_refused_after_a_file_without_names` and
`two_units_are_refused_after_a_file_whose_weights_are_all_null`.

**Cost.** Listing a folder without headers reads the top of each file, but only one of a set of numbered parts. `--no-header` or `--columns` spares that.
