# The rule of any two names read labels and counts as the ends of edges

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** `wcc` on Cora's `edges.csv` and `target.csv` gave 1 component instead of 78. For pandas' `stack().reset_index()`, it joined each vertex to its count. Release 0.2.1 had refused both.

**Cause.** The rule first dropped the columns that are named like weights or row numbers, and took any two that were left. A numbered name such as `node_1` agreed with every other name, and so did a file without a header.

**Fix.** The rule serves only a table of just two columns, beside pandas' unnamed index, and neither may be a weight, a value or a measure. Two files' names agree only if they are equal or are well-known synonyms.
Any two names are no header for parts that have none. `level_0,level_1,0` is taken for a header, where the advice used to make an edge of it.

**Tests.** `any_two_columns_are_the_ends_where_direction_does_not_matter` and `two_files_are_one_table_only_if_their_headers_name_the_same_ends`.

**Cost.** `u,v,weight` needs `--columns` again, since no rule tells it from `src,dist,count`. So does a table whose files have different names for an id that are not well known.
