# A remount of the input's disk during its listing gave the answer for a part of the graph

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. The input's disk was unmounted and mounted again while its folder of 30,000 files was being
listed. The job was done with less than a third of the edges.

**Cause.** The walk took any name that had vanished for a file that had been deleted, and left it out. The check before the commit took those
files for ones that had been added since.

**Fix.** A name counts as deleted only if it is still absent once its directory has been walked, and that directory is the same one before and
after that look. Otherwise the directory is walked again. If it has vanished itself, the same goes for the one above it, so a disk that stays
away gives no files at all. Listing twice and comparing was rejected, since a glob's folder may hold other files that never stop changing.

**Test.** `a_folder_that_is_out_of_sight_for_a_moment_is_listed_whole_or_not_at_all`.

**Cost.** A few more looks for each name that vanishes during a listing, and nothing otherwise.
