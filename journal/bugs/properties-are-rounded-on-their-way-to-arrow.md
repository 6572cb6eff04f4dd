# Times in a list and a sparse matrix's integers were rounded on their way to a program

**Harm:** wrong answer. **Status:** fixed. **Found by:** a developer who followed the testers' leads.

**How it showed.** A pandas `Timestamp` in a list, in a column of objects or on an edge of NetworkX lost its nanoseconds. A `datetime` after a `date` lost its hours, and a number among times became microseconds. A sparse matrix's 2^53 + 1 arrived as 2^53.

**Cause.** Arrow guesses one unit for Python's times, and cuts each value to it. The entries of a matrix were made floats, although a program may read them as a property.

**Fix.** A property is refused if one of its times would change. A matrix keeps its integers.

**Test.** `test_times_in_a_list_are_not_cut_to_a_guessed_unit` and `test_the_integers_of_a_sparse_matrix_stay_exact`.

**Cost.** Times with nanoseconds need a typed column, as `pandas.to_datetime` makes.
