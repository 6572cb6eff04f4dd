# Ordinary partitions by time, and a padded comment, were refused

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the changes to the readers, before their release.

**How it showed.** Folders such as `eventDate=20240101/` or `y=2024/m=1/` were refused if their files had no header, or if the job used
weights and they had none. `sssp` refused a Delta table of `src` and `dst` that was partitioned by a day in text. The comment `#####,` was
taken for a spreadsheet's row.

**Cause.** The checks for a column that is only in the path, and for an id that is too wide for its cell, took in more than those mistakes.

**Fix.** A key divides rows if its values are dates, or if one of its words says so, also in camel case. A Delta partition of text or times
is no candidate for the weight. A line of `#` is a row only if another cell holds something.

**Test.** `test_only_a_partition_of_numbers_could_hold_the_weights` and
`a_spreadsheets_error_is_no_comment_in_any_language`.

**Cost.** The rule for keys lost weights, and [has been withdrawn](some-names-of-vertices-and-weights-go-unnoticed.md).
