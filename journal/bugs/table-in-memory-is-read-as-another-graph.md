# Some tables and graphs in Python were read as another graph than they hold

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A level of an index was dropped beside a column of its name. A database's rows were read by position. NaT became a weight
of 1, and so did a NetworkX `length` that held decimals or text. NumPy's strings were cut at a NUL, and an iterator of large ids was read as
empty.

**Cause.** Each conversion handled the common types, and let the rest fall into a default.

**Fix.** A level that differs from its namesake is refused. Rows are read by their names if they have any, and by position only if they are
plain sequences. A gap that may have been NaN or NaT becomes NaN in every kind of number. An attribute is passed to the engine if it has a
weight's name or holds a quantity. Arrays of strings and iterators become lists first.

**Test.** New cases of `test_names_decide_wherever_an_object_keeps_them`, `test_a_nan_weight_fails_the_job` and
`test_what_could_mean_another_graph_is_refused_with_advice`, and `test_the_strings_of_an_array_are_kept_whole` and
`test_a_column_that_is_an_iterator_is_read_once`.

**Cost.** A NetworkX graph without `weight` whose other attributes hold numbers as text now needs `columns=` for a program that uses
weights. A NumPy array of strings is converted more slowly.
