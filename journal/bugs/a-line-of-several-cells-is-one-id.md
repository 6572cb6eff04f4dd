# A list of URLs with their statuses left nothing out

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester who came from outside, and a tester of the clients.

**How it showed.** `--without` had lines such as `https://example.org/2 404`. Each whole line was taken for an id, even with `--without-column 1`, and the job was done without a word.
In Python, `without=glob(...)` and `without=open(...)` did the same with paths and lines.

**Cause.** A list of string ids had one id on each line, whichever column was chosen. Nothing counted the ids that were vertices.

**Fix.** If all first rows of such a list have a delimiter, it is refused unless a header, `--delimiter` or a chosen column after the first decides. The report counts how many ids of each table were vertices, and Python warns if `without` had none.
An open file is refused, and so is a list whose strings all name files.

Column 1 splits no line. The first plan was that it always should, but `--vertex-column 1` has been the advice for a list without a header, so `Ann Lee` would silently have become `Ann`. Splitting only before numbers [was wrong too](a-part-of-a-list-is-cut-at-its-spaces.md).

With a copy of the table, each worker marks the ids that it meets, and the marks are joined. With a partitioned table, the homes count. The result is saved with the survey, so it outlasts a recovery.

**Tests.** `a_line_of_several_cells_is_split_by_a_later_column_and_is_otherwise_no_single_id`, `test_the_report_counts_the_listed_ids_that_were_vertices` and `test_a_table_that_leaves_nothing_out_is_not_taken_in_silence`.

**Cost.** One more look-up for each end that is left out, and a bit for each id. A list in which every name has a space needs the header `id`.
