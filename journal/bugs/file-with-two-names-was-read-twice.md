# A file with two names was read twice

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of input files.

**How it showed.** A link to one day's folder doubled that day's edges if it came as a further `--input` or in a list. A hard link did so even within one folder.

**Cause.** Several inputs were compared as text, and one folder's files by their real paths.

**Fix.** Files on a disk are compared by device and inode, and the checks for copies and for lists of vertices run on the union of all inputs.

**Test.** `a_file_that_comes_under_a_second_name_is_refused_however_it_is_named`.

**Cost.** Two inputs in one folder whose names differ only in their endings are refused until one is renamed.
