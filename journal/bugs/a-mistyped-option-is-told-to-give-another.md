# A mistyped `--pairs` was told to give a `--source`

**Harm:** a misleading error. **Status:** fixed. **Found by:** a tester of daily use.

**How it showed.** `sssp --pair trips.csv` was answered with "this program needs --source".

**Cause.** Options that a program does not take are looked for only once it has been built.

**Fix.** The error for a missing option also names those that have not been taken. This serves users' programs too.

**Test.** `the_lack_of_an_option_names_those_that_may_be_mistyped`.

**Cost.** None.
