# The note of a store that was named through a link stopped new stores in unrelated mount points

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. A store was used through a symbolic link while some other disk was mounted. Once that disk was gone, a new store in its mount point waited for ever.

**Cause.** Such a note lists every mount of the machine, and [an earlier fix](store-founded-anew-under-another-name.md) held any path in any of those that was empty.

**Fix.** That rule now covers only the store's own mount, and those above the path by which it was named. At first it left out a mount to which a link in that path leads, and the next tester
founded a store anew there.

**Test.** `the_note_of_a_linked_store_does_not_hold_an_unrelated_mount_point` and `a_note_holds_a_mount_point_through_which_a_link_led_to_its_store`.

**Cost.** None.

**Since then.** The notes and their tests [have been deleted](../pinned-input.md), so the case cannot arise.

**The tests today.** `the_note_of_a_linked_store_does_not_hold_an_unrelated_mount_point` and `a_note_holds_a_mount_point_through_which_a_link_led_to_its_store` were removed in `70d3619`, which stopped remembering mounts and checks `/etc/fstab` once.
