# A value with a field named `id` made a result that could not be read

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The job was done, with two columns named `id`. Arrow refused the files, or gave the field in place of the vertex's id.

**Cause.** Nothing checked the names of a program's columns.

**Fix.** `@program` refuses the name. Before the first superstep the executor refuses any program whose columns repeat a name or use `id`,
or whose `id_columns` names a column that it does not have.

**Test.** `test_a_value_with_a_field_named_id_is_refused` and `columns_that_could_not_be_read_as_they_are_meant_are_refused`.

**Cost.** None.
