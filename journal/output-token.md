# The output's token, and the marker as the point of no return

## The problem

The output was known by its path. To tell its disk from a bare mount point, the coordinator compared inodes and times of birth, looked for moved folders,
counted a locked directory's links, and repeated any look that found something absent four times. Each of those mended one bug, and several caused the next.
None could help if only the submitter had the disk: the job was `done`, and the user's folder empty.

The parts were also checked again after `_SUCCESS`. A job could thus fail with its marker in place, and needed a second kind of retraction to remove that, which could not always prove the marker its own.

## The token

The submitter leaves an empty file beside the output. Each call of the coordinator opens that folder, finds the token through the descriptor, and works through the same descriptor.
Executors do the same with the staging folder, which only a holder of the token makes, and every process does it with the store's first entry or secret.

| Choice | Other option | Why |
|---|---|---|
| Paths under `/proc/self/fd/N` | `openat`, `linkat` and the rest, call by call | The kernel resolves both from the descriptor. With paths, one wrapper serves every call, and `tempfile` and `remove_dir_all` work as they are |
| The token lies beside `.NAME.lockstep` | Inside it | People remove that folder, and our own refusal advises it. A job still gets over that by itself. The folder also stays the cluster's own if another user submits |
| The job's claim counts as a token too | The token alone | Either may then be deleted. A claim is written only by way of the token |
| A missing token is always an outage | Making it again if the folder has the inode and time of birth that the submitter saw | Machines from one image agree on both for different disks, which is the very case to catch |
| Submitting again makes no token for the earlier job | Making it again | A script that retries during an outage would send the job into the bare point |
| A submitter that may not write there leaves it to the coordinator | Refusing | Such clients worked before. Any other error is waited out, and then submits nothing |

**What it costs.** Three cases that used to heal now wait, with the remedy in the status: [a deleted folder above the output](bugs/deleted-parent-folder-pauses-the-job.md),
[a restored job that had ended without leaving its marker](bugs/job-without-its-claim-waits-for-ever.md), and [workers that may not enter the folders above the staging](bugs/forbidden-staging-is-waited-for.md).
None can be told from a missing disk without a guess. A job whose own receipt is in the output needs no token to end.

## The marker

The leader publishes the parts, verifies them, and logs `Verified` with their fingerprint. Each try of `_SUCCESS` directly follows a listing that has that fingerprint.
Once the marker exists the job is done. A write that falls between the listing and the marker counts as one after it, and `wait` reports it, since the log has the verified fingerprint and not a later one.
Before a verified job retracts, replaces its marker or fails, it deletes the marker's source and lists the output once more. If it cannot list the output, it waits for as long as that lasts.

This costs one more entry in the log and one more listing. It removed the final retraction and the judging of markers.

## What stays

- **The retraction, and the erasure in buckets.** Without them, a part that is lost between the commit and the marker fails a finished job, as [it once did](bugs/part-lost-after-the-commit-fails-the-job.md).
- **The staged copy of the commit.** Without it, [a restore during the publication](bugs/restore-during-publication-fails-the-job.md) fails the job on its own parts.

## Since then

A submitter that may not write there [is refused](bugs/cluster-writes-where-its-submitter-cannot-see.md), and [the marker alone no longer makes a job done](output-settlement.md).
