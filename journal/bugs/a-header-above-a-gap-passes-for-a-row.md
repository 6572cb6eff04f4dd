# A header above a gap, or above no rows, passes for a row

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of the fixes to inputs.

**How it showed.** String vertices lay in `part-00000.csv` and `part-00001.csv` beside `_SUCCESS`, and only the first part had the header `url,clicks`.
The job gained the vertex `url` if that part had no rows, or if one of its counts was empty or `NA`. Release `eff07101` refused each of these.

**Cause.** [A word above numbers is no row of an output](a-header-passes-for-the-first-row-of-an-output.md). But `width_as_output` in `crates/formats/src/text/written.rs` looks for those numbers only in the first part, and needs one in every row.

**Fix.** The numbers may be in the next part too, and empty cells and words such as `NA` are passed over. The first line is then in doubt, as in any other file.
A header with no number below it is [another bug](a-header-passes-for-the-first-row-of-an-output.md).

**Test.** `test_a_header_in_the_first_part_is_no_vertex` and `string_ids_in_parts_without_a_receipt_need_their_columns_chosen`.

**Cost.** A copy of an output that lacks the receipt needs `--vertex-column 1` if its first value is a word, and the others in its first parts are numbers.
