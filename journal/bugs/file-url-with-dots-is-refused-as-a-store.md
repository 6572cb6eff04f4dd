# A store named by a `file://` URL with `..` was refused

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. `--store file:///data/bin/../store` was refused because `file:///data/bin` did not exist, although the folder did.

**Cause.** [The check of the folder before `..`](store-founded-anew-under-another-name.md) took the scheme for a part of the path.

**Fix.** The scheme is stripped first.

**Test.** `a_store_may_have_dots_after_a_folder_that_exists_with_or_without_a_scheme`.

**Cost.** None.
