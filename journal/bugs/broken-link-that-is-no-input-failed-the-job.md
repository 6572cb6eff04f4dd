# A broken link that is no input failed the job

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** An editor's lock `.#e.csv` failed its folder. Any broken link, closed folder or name that is not UTF-8 below a glob's folder failed the glob.

**Cause.** The walk of a disk refused what it could not describe before anything was matched.

**Fix.** The walk asks whether such a path would be read, or may be a table's log, and otherwise passes over it.

**Test.** `a_name_that_cannot_be_followed_matters_only_if_it_would_be_read`.

**Cost.** None.
