# A folder that lacked one of the files that their names count was read as the whole graph

**Harm:** wrong answer. **Status:** fixed.

**How it showed.** Found during the fixes. `edges-00000-of-00003.csv` and `edges-00002-of-00003.csv` were read without a word.

**Cause.** Nothing looked at such names.

**Fix.** The input is refused if fewer of the files exist than their names say. A glob may still select some of a complete set.

**Test.** `shards_that_are_fewer_than_their_names_say_are_refused`.

**Cost.** To read an incomplete set, its files must be renamed.
