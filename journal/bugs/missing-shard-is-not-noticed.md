# A folder that lacked one of the files that their names count was read as the whole graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. `edges-00000-of-00003.csv` and `edges-00002-of-00003.csv` were read without a word.

**Cause.** Nothing looked at such names.

**Fix.** The input is refused if fewer of the files exist than their names say. A glob may still select some, if no missing one would match it.
The first fix refused complete sets whose names end in a hash of each shard, as Hugging Face's have, or that are spread over folders, and took
`top-100-of-500.csv` for a shard.

**Test.** `shards_that_are_fewer_than_their_names_say_are_refused` and `shards_are_refused_only_if_one_that_the_input_stands_for_is_missing`.

**Cost.** To read an incomplete set, a glob must match only the numbers that are there.
