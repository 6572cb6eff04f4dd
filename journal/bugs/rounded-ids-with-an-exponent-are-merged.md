# Ids that were rounded to a few digits and an exponent are merged

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** `numpy.savetxt(file, calls, fmt="%1.4e")` writes the telephone numbers 14155550101 and 14155550202 both as `1.4156e+10`. `wcc` was done with two vertices
in place of four, and neither was in the graph. With `%g`, 1000001 and 1000002 both became 1000000. Release `eff07101` refused these files.

**Cause.** `id_with_exponent` takes any id of at most five digits for R's, if it is shorter than the whole number. That holds for every long id in such a format, even for `4.4000e+11`,
whose trailing zeros R never writes.

**Fix.** R's form has no final zero, so a short id with one is refused. A format such as `%.2g` gives an exponent to every id from some length on, and R only to round ones. So a short id needs a plain id of its length somewhere in its column.
The first fix took any plain id among the first rows for that sign, and so still merged 12000001 and 12000002 beside the id 5. The second took one of either column, although pandas rounds only columns of floats. That is now enough only for a single digit, as in `1e+06`.

A power of ten needs one digit less, and an id below a million needs no particular length, because R's files of the ids up to 100000 or 1000000 must be read.

So a rounded file still passes if all of its short ids are of those kinds, and no whole fix is possible. `%g` writes the edge from 999999 to 1000001 as `999999,1e+06`, which is also the exact edge to 1000000, in R and in `%g` itself. Likewise `7,1e+05` is both R's 100000 and the 100001 of `%.1g`.
To ask for a plain id above the short one would refuse each of R's graphs whose ids end at a power of ten. To ask that the whole file be in R's form would refuse the exact ids up to 1000000 in `%g`, which writes `100000`.

**Test.** `test_plain_sources_do_not_vouch_for_rounded_targets`, `test_ids_that_their_writer_has_rounded_are_refused`, `test_rounded_ids_are_refused_whatever_stands_beside_them` and `a_short_id_needs_a_plain_one_of_its_length_anywhere_in_its_file`. `an_id_that_is_rounded_to_a_round_one_beside_its_neighbours_is_noticed` is expected to fail.

**Cost.** A file of R's is refused if the longest ids of a column are all round. A split that holds a short id reads again from its own start, and then from the top, until it finds a plain one.
