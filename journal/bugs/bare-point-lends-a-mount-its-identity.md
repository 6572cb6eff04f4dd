# A job that was submitted on a dead mount could take the bare mount point for its disk

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the fixes for vanishing mounts.

**How it showed.** Found during the fixes, in 4 of 10 jobs whose disk was remounted during the claim, while each look at the mount point was delayed by 3 ms. The claim lay in the bare mount point,
and in a later outage the job was done there.

**Cause.** [Such a job takes the identity of whatever is mounted](job-of-a-dead-mount-never-claims-its-output.md). One look by name found a mount there, and a second took the identity after the mount had gone.

**Fix.** The point is opened once, and both answers come from the open folder.

**Test.** `a_mount_that_comes_and_goes_never_has_the_identity_of_its_bare_point`.

**Cost.** None.

**The tests today.** `a_mount_that_comes_and_goes_never_has_the_identity_of_its_bare_point` was removed in `d533f66`, with the code that [the pinned input](../pinned-input.md) has replaced.
