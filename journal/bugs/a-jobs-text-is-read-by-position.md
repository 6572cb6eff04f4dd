# A job's output in text was read by position, so distances became vertices

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of what nobody had checked.

**How it showed.** A job's routes in TSV were given as `--pairs`, and the next job searched from each target to the vertex whose id was the distance. `wcc --initial` took distances for labels. Both were refused in Parquet.

**Cause.** The receipt had neither the names nor the types of the columns, and was consulted only for tables of string ids.

**Fix.** The workers report the columns of text, and the receipt keeps them. Whatever table the output is given as, its columns are then chosen by the code that chooses Parquet's, and their types are checked.
An earlier release's receipt has no columns, so such an output needs them chosen as edges or pairs. A cell with a line break still cannot be read back, and the refusal now says to write Parquet.

**Tests.** `python/tests/test_own_outputs.py`, `an_output_of_an_earlier_release_is_read_as_edges_only_by_chosen_columns` and `a_label_has_all_of_the_columns_or_none`.

**Cost.** The status, the log and the receipt gain `text_columns`. Listing text that is named like parts reads one label more.

**Limits.** A copy without its receipt is a list like any other. A label has no room for more than about 40 columns, which are then left out.
