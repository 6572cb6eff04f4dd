# The string id "inf" in an aggregator becomes a float in Python

**Harm:** wrong answer. **Status:** fixed. **Found by:** the developer who gave aggregators their string ids.

**How it showed.** If an aggregator holds the vertex "inf", "-inf" or "NaN", `Result.aggregators` gives the float of that name.
`Result.report` has the string.

**Cause.** The report writes floats that are not finite as those strings, and does not say which aggregators hold ids.

**Fix.** The report names the aggregators that hold string ids, and Python leaves their values as they are.

**Test.** `test_an_id_that_is_spelt_as_infinity_stays_a_string`.

**Cost.** The status, the log and the receipt have the further field `string_aggregators`.
