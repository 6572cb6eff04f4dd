# One store: folders and buckets

Leadership, checkpoints and the output's commit all rest on two calls, `create` and `publish`. They
must be atomic, durable and create-only on a folder and on a bucket alike. Figures are from a shared
32-core virtual machine, with ext4 on a virtual disk and SeaweedFS 4.48 on loopback.

## Folders use `std::fs`, buckets use `object_store`

The design put both behind `object_store`. We did not build or time its local backend, because we need
three things that its interface lacks: a read into the caller's buffer, no runtime threads in a process
that uses only folders, and control over which directories are synced.

A write is a hidden file, `fsync`, a rename (`RENAME_NOREPLACE` for `create`), and an `fsync` of every
directory up to the store's root, and above it for those that the write made. `strace` shows exactly
that; we have not cut the power to a disk. Syncing only the parent would trust whoever made the
directories above, who may have died before syncing them. The extra syncs turned out cheap:

| A one-byte file (median of 101) | Time |
|---|---|
| Plain write, no sync | 0.007 ms |
| `create` in the root: the file and one directory | 0.51 ms |
| `create` four folders down: the file and five directories | 0.77 ms |

| | Folder | SeaweedFS |
|---|---|---|
| `create`, one byte (median of 51) | 0.37 ms | 1.9 ms |
| `publish`, one byte (median of 51) | 0.18 ms | 4.1 ms |
| `publish`, 256 MiB (median of 3) | 0.14 ms | 680 ms |
| Write a bundle of 64 pieces of 4 MiB (3 runs) | 572, 623, 162 ms | 1,225, 1,093, 1,091 ms |
| The `fsync` or completion within that | 72, 103, 95 ms | 99, 103, 79 ms |
| Read and verify it, from cache | 46, 44, 44 ms | 469, 443, 447 ms |

Plain writes of the same 256 MiB without a sync took 147 ms. We did not find why the first two bundles
were slower than the third.

## What SeaweedFS does

- **Conditional puts and copies are atomic.** Ten rounds of 32 racing puts, and ten of 32 racing
  `CopyObject`s with `If-None-Match: *`, each had one winner, whose content was stored. Tests repeat this.
- **A copy is a real copy, checked on arrival.** With the request held in a proxy, a source deleted
  meanwhile gave 404 and a target written meanwhile gave 412, for empty objects too. A copy of 0 bytes,
  10 bytes or 9 MiB outlived its source.
- **Losers queue.** The winner has its answer in 4 to 11 ms, but the others get theirs at one to three
  a second: the last of 4 after 2 s, of 16 after 8 s, of 32 after more than 20 s.
- It starts in 3.3 s, most of it in fixed waits between its services. A shorter election timeout changed
  nothing, so the tests of one binary share a server. A bucket's first write takes 0.2 s.

We did not foresee the queue, and it broke two things.

**The start-up check.** Four rounds of 16 racers took 39 s. It is now 16 races of two, side by side:
9 ms on a folder; on SeaweedFS 1 s in a new bucket and about 0.1 s after. Pairs are enough. Against a
create that looks and then writes, a single pair showed two winners 31 times in 32 on SeaweedFS and 32 in
32 on a folder, and the whole check refused it 20 times in 20 on each.

**The timeout.** A small write had 20 s, like a read, so the last of 32 racers called a healthy server
unavailable. One limit cannot serve both a slow server and a dead one. Now a read may be silent for 20 s
between chunks. A write gets 45 s plus an allowance for its size, but only while the server answers
something, if only a `HEAD` on the side, so a silent server is still reported within 30 s. The tests hold both ends: a
black-holed server fails every call, and a transfer throttled to last 27 s succeeds.

## Publishing is one request

`object_store` can copy create-only on S3 by a multipart upload, which reads the source in one request
and commits in another. A coordinator frozen between the two could publish long after its staging was
deleted. We send one `CopyObject` with `If-None-Match: *`, after a `HEAD` of the target for servers that
ignore the header on a copy. The limits:

- S3 copies at most 5 GiB in one request, so no part of an output may be larger.
- A copy that the server has already begun when its source is deleted may still complete. That window is
  the server's time for one copy, and does not grow with the sender's sleep.
- The start-up check races puts, not copies.

## Not tested

Amazon's own S3, Google, Azure and NFS. A full disk is tested by a limit on file size, which fails a
write part-way and takes the same path as `ENOSPC`.
