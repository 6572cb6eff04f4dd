# A Dask frame or a database's cursor was read by position, as another graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. With the columns `dst, src` every edge was reversed. With `id, src, dst`, or with `src` as a Dask frame's index, other columns became the ends.

**Cause.** An object that gave no Arrow stream was converted to a NumPy array or a list of tuples, and so lost its names.

**Fix.** A Dask frame or Series is computed, and read as pandas' own is. A cursor's rows take the names in its `description`. Any other array with `columns` or an `index` is refused, unless columns are chosen by number.

**Test.** `test_names_decide_wherever_an_object_keeps_them`, `test_the_names_of_a_cursors_columns_decide_unless_numbers_are_given`,
`test_a_cursor_with_the_same_name_twice_goes_by_position_only_if_it_has_no_other` and `test_what_could_mean_another_graph_is_refused_with_advice`.
A second look found that a Dask Series as `source=` lost its index, and that a cursor's names that are numbers were taken for positions:
`test_a_dask_series_with_an_index_of_its_own_is_no_list_of_sources` and `test_a_cursors_names_that_are_numbers_are_still_names`.
The tests imitate Dask. The real Dask was tried by hand.

**Cost.** Some objects that were read rightly by position now need `columns=` or a conversion, as a pandas frame or Series with the same labels does. What a cursor's `fetchall` returns has no names, and still goes by position.

**A later fault.** A call that was refused for its names had read the cursor to its end, so following the advice with the same cursor and `vertices=` gave a graph without edges.
A cursor of edges that gives no row is now refused, at the cost that an empty result must be passed as `[]`: `test_a_cursor_that_a_refused_call_has_read_is_no_graph_without_edges`.
