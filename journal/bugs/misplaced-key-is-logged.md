# A key to a bucket that was in the wrong variable went into logs, reports and the store

**Harm:** leak. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** `GOOGLE_APPLICATION_CREDENTIALS` held the key instead of its path. The job failed with a reason that had the whole private key.

**Cause.** The library's complaint quotes the value that it cannot use, and masking finds only exact copies of the variables that it knows.

**Fix.** No complaint from the building of Google's or Azure's client is passed on. Fixed advice takes its place. An Azure setting with a space or a line break in it is refused without being quoted.

**Test.** `a_key_in_the_wrong_variable_is_not_quoted`.

**Cost.** The message no longer says which of the settings is wrong.
