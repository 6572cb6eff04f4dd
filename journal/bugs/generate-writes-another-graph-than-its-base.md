# `generate --base` wrote another graph than its recipe

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. Shortest paths on the files differed from those on the recipe, because the base's weights were
gone. With one copy, the id -1 was written as 2^64 - 1. If the base was rewritten between two shares, the folder mixed both graphs and passed
as whole.

**Cause.** Weights were written only for a generated kind. Only a lift checked the ids, and one copy has none. The folder's marker knew the
base only by its URL.

**Fix.** The base is searched for a weight first, and all files have weights if it has any. A column that cannot be read as weights is left
out with a warning, since programs without weights can use such a base. A negative id is refused before a file is finished. The marker has a
checksum of the base's content. Versions were rejected for that, since each machine may have its own copy of the base.

**Test.** `the_files_have_the_weights_of_their_base_wherever_those_begin`, `a_negative_id_of_a_base_is_not_written_as_a_large_one` and
`shares_go_together_only_if_their_bases_have_the_same_content`.

**Cost.** Each run or share reads the base once more for the checksum, and once more for its weights. The marker has a new field, so
shares of a base cannot be mixed between this release and an older one.
