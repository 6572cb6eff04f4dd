# Ids that were rounded to a few digits and an exponent are merged

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** `numpy.savetxt(file, calls, fmt="%1.4e")` writes the telephone numbers 14155550101 and 14155550202 both as `1.4156e+10`. `wcc` was done with two vertices
in place of four, and neither was in the graph. With `%g`, 1000001 and 1000002 both became 1000000. Release `eff07101` refused these files.

**Cause.** `id_with_exponent` takes any id of at most five digits for R's, if it is shorter than the whole number. That holds for every long id in such a format, even for `4.4000e+11`,
whose trailing zeros R never writes.

**Fix.** R's form has no final zero, and R writes most ids in plain digits. So a short id is refused if it ends in a zero, or if no id of the file's first rows is plain.

**Test.** `test_ids_that_their_writer_has_rounded_are_refused`.

**Cost.** A file of R's whose first ids are all round is refused.
