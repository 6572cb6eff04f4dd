# Ids that were rounded to a few digits and an exponent are merged

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** `numpy.savetxt(file, calls, fmt="%1.4e")` writes the telephone numbers 14155550101 and 14155550202 both as `1.4156e+10`. `wcc` was done with two vertices
in place of four, and neither was in the graph. With `%g`, 1000001 and 1000002 both became 1000000. Release `eff07101` refused these files.

**Cause.** `id_with_exponent` takes any id of at most five digits for R's, if it is shorter than the whole number. That holds for every long id in such a format, even for `4.4000e+11`,
whose trailing zeros R never writes.

**Fix.** R's form has no final zero, so a short id with one is refused. A format such as `%.2g` gives an exponent to every id from some length on, and R only to round ones. So from a million on, a short id needs a plain id that is at least as long in its column.

Three laxer rules failed. Any plain id among the first rows merged 12000001 and 12000002 beside the id 5. One of either column missed that pandas rounds only columns of floats. One digit less for a power of ten read `999999,1e+06`, which is both R's exact edge and `%g`'s edge to 1000001, and so has two readings.
Below a million, `%g` writes all digits, so R's `1e+05` is still read.

**Test.** `test_plain_sources_do_not_vouch_for_rounded_targets`, `test_ids_that_their_writer_has_rounded_are_refused`, `test_rounded_ids_are_refused_whatever_stands_beside_them`, `a_short_id_needs_a_plain_one_of_its_length_anywhere_in_its_file` and `an_id_that_may_be_rounded_to_a_power_of_ten_is_refused`.

**Cost.** A file of R's is refused if the longest ids of a column are all round. A split that holds a short id reads again from its own start, and then from the top, until it finds a plain one.
