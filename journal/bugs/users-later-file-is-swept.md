# A user's file was deleted if it came after the cluster and had a hexadecimal name like a client's

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. `clients/4000123412341234/edges.parquet` and `jobs/crawler/code/MD5` went after the retention.

**Cause.** A customer's number and a hash are names that people choose too.

**Fix.** A client's folder and a program's code now have names that start with `lockstep-`, and no others are deleted.

**Test.** `a_users_later_files_stay_although_their_names_are_hexadecimal`.

**Cost.** What killed clients of an earlier version have left is no longer swept.
