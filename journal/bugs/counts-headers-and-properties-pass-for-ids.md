# Counts, a header and a property passed for ids, and a result gave another field

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.**

- `without=series.value_counts().head(2)` left out the counts, if the hubs were the ids 0 and 1.
- The header row from `csv.reader` became a vertex in `vertices=` and `initial=`.
- Properties called `origin` and `destination` were taken for the ends of edges that had two other columns.
- `initial=result` of a record `(heat, score)` started from `score`, although the result's URL was refused for that doubt.

**Cause.** The first two checks existed, but only for seeds and only for edges. The listing chooses columns without knowing the program. A result is written again for the next job, which then did not know it for an output.

**Fix.** Both checks hold for every table. The reader of properties refuses an id that was chosen only by a property's name, if other columns could hold the ids. The package marks a result that it writes again.

**Tests.** `test_neither_counts_nor_a_header_are_taken_for_ids`, `test_a_property_is_not_taken_for_an_end_and_a_weight_that_is_left_out_is_not_read` and `test_a_result_is_read_as_its_files_are`.

**Cost.** None in time. The refusal for a property comes only once the graph is loaded.
