# `**.csv` read only the top folder

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of other tools' files.

**How it showed.** The files in subfolders, which gsutil would match, were left out in silence. So was the missing file of `p{1,3}.csv`.

**Cause.** Globs follow a shell's rules, and any match was enough.

**Fix.** The first is refused where its two readings differ. The second is reported, since it may mean whichever file there is.

**Test.** `a_glob_leaves_out_no_file_in_silence_that_it_may_mean`.

**Cost.** None.
