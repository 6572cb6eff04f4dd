# A CSV of names was not told of `--ids string`

**Harm:** misleading advice. **Status:** fixed. **Found by:** a tester with public data.

**How it showed.** If the first row had a quoted comma, or the first ids were numbers, the refusal advised only to make the line a comment, which drops an edge.

**Cause.** Advice is tried on the first rows, and was withheld for anything like a list, and for a word among numbers, which may be a total.

**Fix.** Below a header that names the ids, such a cell gets the advice with its condition.

**Test.** `a_word_below_the_names_of_the_ends_is_told_of_string_ids`.

**Cost.** None.
