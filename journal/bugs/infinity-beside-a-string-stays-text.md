# An infinite float beside a string in an aggregator stays text

**Harm:** a wrong type in a result. **Status:** open for records within lists and tuples, and fixed for maps. **Found by:** a tester of the interpreter.

**How it showed.** With string ids, `Sum(dict[VertexId, float])` came back with `"inf"` in place of infinity. With numbers for ids, `Max(str)` turned the word `"inf"` into a float.

**Cause.** JSON has no infinity, so a report has it as a string. The report lists the aggregators that hold real strings, and Python converts nothing in those.

**Fix.** That list now follows from each aggregator's type, and leaves out one whose only strings are a map's keys.

**What is open.** An aggregator such as `Max(tuple[float, VertexId])` holds both, so its infinite float stays `"inf"`. `float()` reads it. A fix needs the aggregators' types in the report.

**Test.** `test_a_report_has_the_strings_in_aggregators_of_any_type`. `test_an_infinite_float_beside_a_string_id_is_a_float` is expected to fail.

**Cost.** There is none.
