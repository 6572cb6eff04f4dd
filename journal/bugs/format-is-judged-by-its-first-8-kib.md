# What showed only after a text file's first 8 KiB was read as edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. Below long comments, a METIS graph and a line of counts became edges. So did a large METIS graph with two
neighbours on each line. In files that were joined, a comment such as `# dst src` or `% sym` was passed over. A last row without a newline was no
evidence about the first.

**Cause.** The format and the first line were judged by what one read had brought, and no later comment was looked at.

**Fix.** The start is read on, up to 2 MiB, while it shows only comments or keeps to the rules of METIS. At least 6 KiB are seen from the first line
on, wherever that is. A comment anywhere that marks another format, or a later one that reorders the columns, is an error. The first fix
passed over `# columns: dst src`, and refused prose such as `# target node`.

**Test.** `a_format_is_judged_by_what_follows_comments_of_any_length`, `a_metis_graph_whose_start_shows_no_edge_from_both_ends_is_refused`,
`a_comment_that_shows_another_kind_of_file_to_be_joined_on_is_refused`,
`a_late_comment_that_lists_no_columns_in_another_order_is_only_a_comment` and `the_last_row_counts_as_evidence_even_without_its_newline`.

**Cost.** Each reader of a list whose first id is above all that soon follow reads more of its start.
