# A new cluster deleted old files in its store's folder that were named like a client's

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A coordinator was started on a folder that held `clients/4000123412341234/edges.parquet`. Its first sweep deleted that file.

**Cause.** Retention took any old file with such a name for one that a client had left.

**Fix.** A folder with a file that is older than the log's first entry holds no strays.

**Test.** `files_that_are_older_than_the_cluster_are_no_strays`.

**Cost.** None.
