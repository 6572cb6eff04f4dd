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
