# A backup of a busy store could have a hole in its log

**Harm:** a backup that no coordinator would use. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. `cp -a` copied a log of 2,500 entries while the leader appended to it, and reading the directory was slow. The copy had an entry but not the one before it. Its refusal advised restoring that entry from a backup.

**Cause.** A directory is read in several calls and in no order, so a listing can show the later of two new entries and miss the earlier. The documented procedure did not allow for that.

**Fix.** The procedure lists the log twice, and copies only up to the last entry of the first listing. If a hole lies past the length that the beacon gives, the refusal names the entries to delete from a backup. The coordinator does not drop them itself, since a beacon lags, and in a live store the same hole is a lost entry.

**Test.** `a_copy_with_a_hole_after_the_end_that_its_beacon_gives_is_refused_with_a_way_to_mend_it`.

**Cost.** None.
