# A short remount left a claim in the bare mount point, and the job was done there in a later outage

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the fixes for vanishing mounts.

**How it showed.** The output's mount went and came back several times while a job claimed it, and a claim stayed in the mount point. In a later outage the job published there, and with the disk back it was done without an output.
A retraction could leave such a claim too. It then took the bare mount point for its emptied output, and the job failed on its own parts.

**Cause.** The write of a claim made whatever folders it lacked. [The looks before and after it](waiting-claim-lands-in-a-bare-mount-point.md) missed a disk that was away only in between, and a renewal had no look after it. Any claim counts as proof of its disk.

**Fix.** On a disk, the folder of claims is made in a step of its own. That opens the landmark, checks the identity of the open folder, and makes each folder through the open one above it. A machine that sees other identities goes by an
output that has files. The write of the claim makes no folder, so it fails in a bare mount point.

**Test.** `no_claim_gets_into_the_bare_mount_point_whenever_its_disk_is_remounted` (machines) and `a_folder_of_claims_is_made_only_on_the_disk_of_its_landmark`.

**Cost.** One more operation for each claim on a disk.

**The tests today.** `a_folder_of_claims_is_made_only_on_the_disk_of_its_landmark` has become `under_a_mount_that_keeps_coming_and_going_no_call_acts_on_the_bare_point`.
