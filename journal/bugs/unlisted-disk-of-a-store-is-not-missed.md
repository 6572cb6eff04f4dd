# A coordinator that starts while its store's disk is away uses the folder under it, unless `/etc/fstab` lists the disk

**Harm:** lost data. **Status:** open. **Found by:** a review of [the change that deleted the notes of mounts](../pinned-input.md).

**How it showed.** A store lay on a bind mount without a line in `/etc/fstab`. Its coordinator was restarted while the mount was away, began a new store in the
bare point, and acknowledged a job there. Once the mount was back, that job was unknown. An old copy of the store under the point would be served likewise.

**Cause.** A bare point is just like a new folder. Up to `8565f6d` a [note in the user's home](coordinator-founds-a-store-in-a-bare-mount-point.md) told them apart on a
machine that had served the store. The notes also held up new stores that were meant, and needed many fixes of their own, so they were deleted.

**Fix.** None. A line in `/etc/fstab` or `RequiresMountsFor=` prevents it. A coordinator that began no store in a missing folder would avoid the bare point, but every first start
would then need a step before it. One note for each store's URL, which `--ignore-fstab` overrides, would cover the old copy too. Neither has been tried.

**Test.** `a_coordinator_that_starts_while_its_stores_unlisted_disk_is_away_acknowledges_nothing` is expected to fail.

**Cost.** None.
