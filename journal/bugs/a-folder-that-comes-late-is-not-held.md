# A folder that came just after it was sought was not held

**Harm:** a write into the wrong folder. **Status:** fixed. **Found by:** the test of a mount that keeps coming and going, once under load.

**How it showed.** A write made its file, and then could not find the folder in order to sync it.

**Cause.** If the folder cannot be opened, the one above it is. Should the token then be found all the same, each further call follows the name anew. That is the only such path in the code, but it was not seen in a trace.

**Fix.** A folder that needs a token or a mark is itself opened before that is sought.

**Test.** `a_directory_that_comes_late_is_held_as_firmly_as_one_that_was_there`.

**Cost.** None.
