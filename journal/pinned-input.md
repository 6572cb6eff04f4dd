# A job reads what its user saw

## The problem

Up to `8565f6d` a path stood for an identity, whoever looked and whenever. The coordinator listed a job's input when the job was about to start. If the
disk had gone by then, or only the submitter had it, the job answered for an old copy under the mount point, with exit code 0. About a hundred pages in
`bugs/` come from this, and each fix had added a heuristic: notes of a store's mounts in the user's home, sightings of listed disks, a guess at whether
`/etc/fstab` was another machine's. Those took 1,217 lines, and refused sound jobs under the line that cloud images have for `/mnt`.

## A disk that is already away

No identity helps if the user sees the same bare folder as the job. Only `/etc/fstab` can tell, so one check without any memory reads it: the client's at
submission, and each process's for its store when it starts. A command refuses; a coordinator or worker waits, since it may merely have started before the disk.

| Option | Outcome |
|---|---|
| Notes and sightings in the user's home | Removed. They missed a disk that no coordinator had seen, and held up a new store until a file was deleted by hand |
| Ignore all `nofail` lines | Rejected. Data disks usually have that option too |
| Ignore a line whose folder is in use | Rejected, since an old copy is just such a folder. It holds only for cloud-init's lines |
| Refuse, and offer `--ignore-fstab` | Chosen. It needs no root, and the user decides |

What is given up: a coordinator that starts while a store's disk is away, and has no line for it, begins a new store or serves an old copy there. The notes
caught that on a machine that had served the store before. `RequiresMountsFor=` prevents it.

## The submitter pins the input

The client lists the input in an inspector, puts the listing in the job's folder, and sends its fingerprint, which `Submitted` records. Readers already
compared each open file with the listing through its descriptor, so only the listing had to move. While it lists, the client holds the input's mounts open,
and lists again if one has been replaced.

| The submitter | What happens |
|---|---|
| Finds a bad input, twice | The job is logged and fails at once. A refusal would have broken scripts that submit and then wait, and a second submission of an earlier job |
| Finds no files, or is denied | The coordinator lists, logs `InputPinned`, and only then acknowledges. The job is logged first, so a slow listing outlasts the client's reconnections and a change of leader |
| Cannot write to the store, or has another build | The coordinator lists again, and must find the same fingerprint |

## A failed check is one opinion

The coordinator used to be the second opinion, and told a missing mount from a deleted file by the identities of the input's mounts. But it need not have the
input at all. Now the second opinion is another member's, and `health/input_faults.rs` has the whole rule. The coordinator only shortens a pause, by noticing
that a file is back. The cost is that nothing tells a deleted file from a missing disk, so such a job holds its workers for 15 minutes. Younger jobs may pass it.

Only checksums and decoders count as damage. A malformed line fails the job at once, since it is nearly always in the file.

Before the commit no member is reading, so the coordinator compares the input with its listing. If it finds a change, it asks one worker on each of up to three
machines to do the same. Having every member look was rejected: it would cost each job a listing for each worker, and a dead mount would hold up a finished job.

## Tables

A Delta or Iceberg snapshot reaches the engine as a list of files, which Python puts in the store. Putting the names in the job's options was rejected, since
those are logged for ever and sent to every worker. The engine reads no table's log, so the command needs such a list too.

## Left to do

- A denied input fails a job that has no checkpoint at once, even if the cause is a locked mount point whose disk is away.
- A submitter that has only some of a job's tables leaves all of them to the coordinator.
- Only the edges can be a list, a Delta table or an Iceberg table. A Delta table in a bucket must be passed as a `DeltaTable`, and not by its URL.
- A glob on a disk still walks its whole root, and an odd key such as `a//b` still fails the listing of a plain folder in a bucket.
