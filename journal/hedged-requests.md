# Hedged requests

**Problem.** A job waits for its slowest request to a bucket, and one of 800 workers makes tens of thousands. Only fixed limits ended a wait: 20 s for a read,
45 s for a small write, and 301 s for a piece of 8 MiB. Both measured jobs on 100 machines paused on such a request.

**Decision.** A request is sent again once it has taken three times the ninth decile of its kind and size, and at least 0.5 s. Before the first answer of a kind the wait is 1 s, or 2.2 s for a piece.
A duplicate costs 20 answers, from a budget that holds ten duplicates. None is sent while a request is being turned away, and the pause between two doubles while nothing is answered.
A late download is replaced by a request for its rest, so it needs no second buffer and shares no link.

## Late duplicates

Nothing recalls a request, so the loser may take effect after its call has succeeded. Until now that could happen only after an error. `store/bucket/lateness.rs` gives the reason for each name.

| Request | If it is late |
|---|---|
| Reads, listings, pieces, completions, aborts and conditional deletions | It is sent again. The server makes the loser harmless |
| Entries of the log, beacons, records and witnesses of uploads, a job's saved files, and deletions of those | It is sent again. The loser changes nothing that counts |
| A staged marker, first part or eraser | The call fails early, and its writer takes a new name. A duplicate could bring back a source whose deletion fences a zombie |
| On S3, a claim and every copy into an output | Each is [an upload](late-copies.md), whose steps are sent again |
| The start of the upload of a part, a claim or `_SUCCESS` | It is sent again. The loser aborts its upload when its reply comes. A worker may be gone by then, so the part's record says that it may have a *twin*. For six minutes the leader then aborts the uploads at that key which hold no data, while the object there is still that part |
| The start of the upload of a large staged file | It is sent again. Deleting the staging aborts the uploads in it |
| All others: a copy into an output or a claim in other buckets, the start of a saved file's upload, the history, a new `identity`, `generate`'s files, and the race at a coordinator's start | It is waited for, up to 45 s as before |

A loser can leave a staged file or a witness after the job's end, so the leader [sweeps for six minutes](bugs/overtaken-writes-stay-in-the-bucket.md). A local cluster may be gone by then, and waits for those writes.
With SSE-KMS, two uploads of one piece have different ETags. If the loser lands last the completion fails, and the part counts as lost. No real provider was tried.

## Options that were rejected

None of the first three was built.

- **Hedging beneath the library,** by method and query. That layer cannot tell a marker from a beacon, nor recognise a completion that has won by its write id.
- **Repeating every write, and making later calls on its key wait for the loser.** The wait comes back at the next beacon, and another process's deletion is not ordered at all.
- **Failing every late write early.** Commands that try only once would fail on a delay of a second.
- **Repeating claims, and copies into an output,** as `6b93840b` did. We took the deletion of a source for a fence, but it stops no copy that the server has begun.
  A late one [put `_SUCCESS` over the next job's parts](bugs/repeated-copy-marks-the-next-jobs-output.md). So the copies that are left, on Google and Azure, miss the aim of 3 s for a stall.
- **Repeating the start of an upload,** with only a loser that aborts its own. Executors are killed when their job ends, so 83 short jobs with 5% of their writes late left over 20 empty uploads.
- **Repeating the creates of the race at start-up.** We took them for harmless, but SeaweedFS answers the loser of a race only after a second. Duplicates then landed after the deletion, and two tests found their files.

## Figures

`bench/slow-requests` ran PageRank of `web21` in 512 files on 8 workers, with SeaweedFS behind 20 ms a request. The versions took turns on a very busy host, and every answer was verified.

| Seconds | `923f5424` | Hedged |
|---|--:|--:|
| Without a fault | 4.7, 5.5, 6.0 | 5.5, 4.6, 5.2 |
| One read in a hundred takes 5 to 20 s | 23.3, 22.9, 23.5 | 5.4, 6.0, 6.0 |
| Without a fault, in an earlier series beside other benchmarks | 11.1, 10.5, 12.2 | 29.6, 15.9, 13.2 |
| With the slow reads, in that series | 29.4, 22.3, 29.4 | 26.8, 13.6, 11.7 |

A request that was never answered was sent again after 0.5 to 1.5 s, in one run for each of 12 kinds on a smaller graph. Copies into an output were then repeated too, and now wait.
In one more run of each, that job of 2.8 s took 3.2 to 3.8 s with a stalled read, listing, entry, piece or deletion. `923f5424` took 22.8, 4.6, 47.7, 50.9 and 23.2 s.
With claims and `_SUCCESS` as uploads, a job of 4.4, 4.5 and 5.0 s on three workers took 5.5, 5.7 and 6.5 s with a stalled claim, 5.6, 6.0 and 6.0 s with a stalled start of an upload, and 5.3, 5.4 and 5.4 s with a stalled `_SUCCESS`.
With the first part as an upload too, a dev build ran a smaller job on four workers three times for each case, at a load of 120 to 230. Without a fault it took 7.8, 5.9 and 5.9 s.

| What stalls | Seconds | Sent again after |
|---|--:|--:|
| One read in a hundred | 6.9, 5.5, 6.2 | |
| The staging of the first part | 7.0, 6.7, 4.9 | 0.6 to 0.7 |
| The start of its upload | 8.1, 6.8, 6.8 | 0.5 |
| Its copy | 7.3, 7.6, 6.8 | 0.5 |
| The start of a claim | 7.6, 7.0, 8.5 | 1.0 |
| Its completion | 8.0, 7.2, 6.9 | 1.0 |
| The start of another part's upload | 8.6, 6.5, 6.7 | 1.0 |
| A witness | 7.4, 6.2, 5.8 | 0.5 |
| `_SUCCESS` | 7.6, 5.5, 5.0 | 0.5 |

A local cluster [still waits](bugs/overtaken-writes-stay-in-the-bucket.md) for the start of an upload and for a staged file, since it would be gone before it could remove the loser's.
The stalled history did not hold its job up. The race at a coordinator's start is not in the benchmark, and still waits.

## Providers

- **Expired credentials are an outage of their own kind,** so no rule can fail a job for them. As a refusal they failed it, and `--retry` started from the input. `run` asks its buckets every 5 s whether its
  own credentials have expired, since its processes share them. That works even when the leader cannot reach its store.
- **Throttling** is a 429, or a 503 with the provider's header or code. A bare 503 may come from one machine's proxy, and can still evict that worker.
- **An outage** of over 2 s switches the library's two quick retries off, so a call makes one request in place of three. All waiting writes share one question on the side.
- **A bucket's region** is taken from the first rejection. Asking beforehand would cost every process a round trip.
- **Google's federated credentials** are refused by name. The library lacks them, and we could test an exchange of our own against no real service.
