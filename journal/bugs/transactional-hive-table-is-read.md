# A transactional Hive table was read with its replaced and aborted rows

**Harm:** wrong answer. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. The documents admitted it as something that Lockstep cannot notice.

**Cause.** Such a table has no log beside its files.

**Fix.** It is known by its folders, such as `base_0000005` and `delta_0000006_0000006`, and refused.

**Test.** `a_transactional_hive_table_is_refused`

**Cost.** None.
