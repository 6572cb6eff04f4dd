# What Spark, R and NumPy write by default was refused

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** No option read Spark's `\"`, R's id `1e+05` or its row names, or the ids of `numpy.savetxt`.

**Cause.** The grammar knew only doubled quotes, bare digits and headers that name every column.

**Fix.** A backslash escapes a quote in a line that RFC 4180 does not allow. An id may have an exponent where its form shows that it is exact. R's row names are passed over.

**Test.** `a_quote_may_be_escaped_by_a_backslash`, `an_id_with_an_exponent_is_read_unless_it_may_be_rounded`, `the_row_names_of_r_are_no_ids`.

**Cost.** A line with a quoted cell is searched once more.
