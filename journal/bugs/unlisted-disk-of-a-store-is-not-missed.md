# A coordinator that starts while its store's disk is away uses the folder under it, unless `/etc/fstab` lists the disk

**Harm:** lost data. **Status:** fixed. **Found by:** a review of [the change that deleted the notes of mounts](../pinned-input.md).

**How it showed.** A store lay on a bind mount without a line in `/etc/fstab`. Its coordinator was restarted while the mount was away, began a new store in the
bare point, and acknowledged a job there. Once the mount was back, that job was unknown. An old copy of the store under the point would be served likewise.

**Cause.** A bare point is just like a new folder. Up to `8565f6d` a [note in the user's home](coordinator-founds-a-store-in-a-bare-mount-point.md) told them apart on a
machine that had served the store. The notes also held up new stores that were meant, and needed many fixes of their own, so they were deleted.

**Fix.** A coordinator keeps [one note for each store's URL](../store-identity.md#where-a-url-has-led), with the mounts and the real path by which it was served. It takes another
store there, or none, only while those are in place.

A tester of the core then showed that a coordinator with a new home, as in a container, has no note and still founded a store. No look can tell that from a first start, so
a coordinator now founds a store in a folder only with `--create-store`. Local clusters, Slurm and Ray give that only to a process's first start.

**Test.** `a_store_is_founded_in_a_folder_only_by_a_coordinator_that_is_asked_to`, `a_coordinator_that_starts_while_its_stores_unlisted_disk_is_away_acknowledges_nothing` and
`another_store_is_served_at_a_url_only_while_its_disk_is_there_or_once_its_note_is_deleted`.

**Cost.** Whoever gives a disk up for good, or points a link to a new store, must delete the note that the coordinator names. A new cluster in a folder needs one more option.
