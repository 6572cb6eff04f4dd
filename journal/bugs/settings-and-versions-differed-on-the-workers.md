# Workers had other settings, other versions of packages and another seed of `hash`

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** The rounding that a script had set for `decimal` did not reach the workers, nor did a logger's level. Two workers with two versions of a package each wrote half of the rows. A table that was made with `hash` of strings missed every look-up.

**Cause.** Nothing of the submitting process travelled but the program's objects and the names of its packages.

**Fix.** [The submitter's program now travels whole](../shipping-python.md), with a table of settings and the versions of the packages that it reaches. The seed cannot travel, so `hash` of anything but numbers fails if the program has data that may hold hashes.

**Test.** `test_the_workers_give_what_the_script_itself_does`, `test_a_logger_has_the_level_that_the_script_gave_it`, `test_a_worker_says_which_version_it_has_of_a_package` and `test_what_cannot_travel_is_named_when_it_is_used`.

**Cost.** A worker with another patch release of such a package is passed over. A hash that the script has cut to 32 bits and keeps as a lone number goes unnoticed.
