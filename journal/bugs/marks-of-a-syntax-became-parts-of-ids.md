# Hive's text and Spark's tuples were read as other graphs

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** With string ids, rows with Ctrl-A between their cells were split at the space in a time. Rows such as `(a,b)` gave the vertices `(a` and `a)`.

**Cause.** Any cell can be a string id, and only the first line was searched for another delimiter.

**Fix.** `text/syntax.rs` refuses a list without a header whose first rows all have a rarer delimiter before the chosen one, brackets around them, or a colon after the source. A tab beside an id counts as padding.

**Test.** `marks_around_string_ids_do_not_become_parts_of_them`.

**Cost.** A list without a header whose sources all have two bars, and whose targets do not, needs `--delimiter`.
