# The header and the index that pandas writes by default were read as edges and vertices

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs, starting from a limit that the documents admitted.

**How it showed.** The header `0,1` became an edge and `0` a vertex. Without a header, the index became the source. Of a
Parquet file whose index `id` was a range, another column was read as the vertices.

**Cause.** Any first line with a number counted as a row, three unnamed columns were always source, target and weight,
and pandas' metadata was not read.

**Fix.** A first line that only numbers its columns is refused: always with commas, and with tabs or spaces if it is out
of place above the next row. So is a first column that counts the rows. A named range index counts as a column, and is
refused if it is chosen. Refusing every `0 1` was rejected, since many of SNAP's files begin so. What cannot be told
from a row is listed in `docs/input.md`.

At first the fix refused Spark's and Hadoop's parts, which have no header, if they began with the edge `0,1`. It also trusted
`part-0.csv` as if Lockstep had written it, and missed `0 1 2` with tabs above fractional weights. All three are mended.

**Test.** `what_pandas_writes_above_and_beside_unnamed_columns_is_refused`,
`an_index_that_pandas_keeps_only_in_the_metadata_is_not_passed_over` and
`a_list_is_read_as_it_was_written_or_refused_with_or_without_a_header_or_an_index`.
`the_header_of_pandas_is_noticed_above_small_ids_where_the_rows_tell_it_apart` has the later cases, and
`ordinary_lists_need_no_option_whatever_they_start_with` guards against refusing too much.

**Cost.** A CSV without a header that really starts with the edge `0,1` needs `--no-header`. `docs/input.md` lists the
other inputs that need an option.
