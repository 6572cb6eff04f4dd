# Three new checks of input refused good edges

**Harm:** refusal of good input. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. Weighted edges between hashes, aligned by `column -t`, were called a list of checksums. An Arrow table with binary metadata was called damaged. A dictionary with Spark's keys `_1` and `_2` was suspected of listing neighbours.

**Cause.** The target and the weight together passed for a file's name. All of a table's metadata was copied to Parquet, which allows only UTF-8 there. Any key without a letter passed for a number.

**Fix.** A file's name neither begins with a hash and a space nor has two spaces in a row. Only pandas' metadata is copied. A key that is an identifier is no number.

**Test.** `aligned_edges_between_hashes_are_no_list_of_checksums`, `test_an_arrow_table_may_have_binary_metadata` and `test_a_dictionary_may_have_sparks_names_for_the_fields_of_a_tuple`.

**Cost.** A list of checksums whose first file has such a name is known only by its own name.
