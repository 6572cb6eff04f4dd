# Notes of mounts piled up, and one could hold up a new store that no longer lay on its mount

**Harm:** hang. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A note was deleted only when another store was started on the same mount. If a store's path had been a link to a mount that was then given up, a coordinator waited for that mount even after the link had been replaced by a folder.

**Cause.** The notes had no bound, and a note was matched by the store's URL alone.

**Fix.** The newest 256 notes are kept, and a note counts only while the store's real path lies under its mount point. A new store at the very place of a mount that was given up still waits, and names the note to delete, since nothing tells that from a mount that is late.

**Test.** `the_oldest_notes_give_way` and `a_note_does_not_hold_up_a_store_whose_link_no_longer_leads_to_the_mount`.

**Cost.** A user who has started 256 other stores on mounts since loses the guard for the oldest, until its coordinator next starts.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md), so the case cannot arise.

**The tests today.** `the_oldest_notes_give_way` and `a_note_does_not_hold_up_a_store_whose_link_no_longer_leads_to_the_mount` were removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
