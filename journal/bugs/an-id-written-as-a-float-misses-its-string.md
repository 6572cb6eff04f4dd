# Beside inferred string ids, an id that was written as `1.0` silently did not match `1`

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester who tried the inference of string ids.

**How it showed.** The edges were Parquet's strings `1` and `2`, and the job had no `--ids`. Its `--initial` had passed through pandas, which wrote `1.0`. That row named no vertex and was passed over.
The same cell was a skipped seed under `--missing-seeds skip`, and a further vertex in `--vertices` or among earlier labels.

**Cause.** Without `--ids`, text's `1.0` is the id 1. The edges' types then made every id a string, so the cell had two readings, and the user had chosen neither.

**Fix.** A job records whether its kind of ids was inferred, by the command or by Python. If so, the one parser of string ids in text refuses a whole number that has a point or a signed exponent, in any table.
`--ids string` takes it as it stands, and so does a job's output with its receipt. Reading it as `1` would merge the versions `1` and `1.0`.

**Tests.** `beside_inferred_strings_a_whole_float_is_refused_in_every_table_and_other_ids_are_read` and `test_an_initial_id_that_was_written_as_a_float_is_not_passed_over`.

**Cost.** One more scan of each id in text, and only beside inferred strings.

**Limits.** A table that has lost the zeros of `007` has the valid id `7`, which nothing tells from one that is no vertex.
