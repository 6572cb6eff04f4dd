# Two names for one output, and one output inside another

**Problem.** After `ln -s ranks latest`, two jobs that wrote to the two names both committed, and one could exit with 0 and the other's
answer. There were two causes. A claim lies beside the output's name, so each name had its own. And when a copy collided, the commit took
any file of the right size for its own earlier copy. Separately, nothing looked above an output, so one could be made inside a finished one.

**The name.** The client replaces every link in the output's path, also a dangling one, and submits the real path. The job then stays in
one folder even if a link is pointed elsewhere. The coordinator could resolve it instead, but the log would then need both names. It
refuses an output that is still a link there. A bind mount above the output needs nothing, because both names lead to the same claim. An output
that is itself a bind mount is now refused at once. Before, such a job never ended, as no hard link can cross a mount.

The first version followed every link, and the test of a full output disk failed: it reaches its disk through `/proc/PID/cwd`, whose text
is an ordinary path although it leads into another process's mounts. The job had written to the wrong disk. Links in `/proc` are now kept as they are.

**Recognising a copy.** `Store::publish` now succeeds if the target already is a copy of that very source, and fails for any other object.

| Option | Why not, or why |
|---|---|
| Compare the bytes | A new leader would read every published part twice, up to 140 GB at full size |
| Compare ETags | S3 does not promise that a copy keeps the ETag of a multipart upload |
| The inode on a disk, and in a bucket a random id in the metadata, which a copy inherits | Chosen. It uses the two HEAD requests that publishing made anyway |

Bytes are compared only where a store drops the metadata or hides inodes. SeaweedFS keeps it, also through a multipart upload and a copy.

**Choosing one of two committed jobs.** Recognising copies is not enough, as two jobs could each win some of the parts. A lock file would
settle that, but the folder may hold only parts and `_SUCCESS`. So the first part is the lock: it is published alone, and always as
`part-00000`. Jobs of different formats share no name, so the folder is also listed before that part, after it, and before the marker.
A first version failed the job for any other name in those listings. A new leader would then have failed a job whose output was whole,
because a reader that had seen `_SUCCESS` had put a file beside it. Now hidden names never count, and once the marker is there only parts do.
That leaves the narrow limit that [the guarantees](../audit/tests.md) state.

This adds one copy and three listings in sequence, however many parts there are. With 256 parts from 16 workers on a local SeaweedFS,
`seconds.write` had a median of 1.10 s before (0.91 to 1.78) and 1.24 s after (1.11 to 1.85), in seven alternating runs of test builds.
The machine was heavily loaded, so those runs do not resolve the difference. It has not been timed at full size.

**Nesting.** A job looks for a claim and then for a `_SUCCESS` on every folder above its output. It does so before it writes its claim, since the claim
would itself change a finished folder, and again afterwards, so that two racers cannot both miss each other. All folders are asked at once. The outer job
needed no change, because an inner claim makes its folder not empty.

**Tested.** With `--overlapping`, the simulator's rival job uses a link that no coordinator recognises, or a folder inside the first job's. These
runs first took the place of three quarters of the rivals for one name, which thinned out that test, so they now have seeds of their own. The
simulator had held that a committed job never fails. It now allows that only where the link is in use, every published file is the other
job's, and the job gives that reason.
