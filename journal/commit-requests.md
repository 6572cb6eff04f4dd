# The requests of a commit

**The problem.** On 800 workers the commit took 55 s, and both measured jobs paused on a listing of the staging folder that had no answer in 20 s.

**Why the listing stalled.** Each upload's record lay in two folders of its own, so 800 parts made 1,600 folders. SeaweedFS keeps real folders, and walks them one by one for a listing.
On one machine that walk took 0.3 to 0.8 s, against 0.05 to 0.08 s for the same records in one folder. On the fleet each step went to another machine, and 20 s are 12 ms for each. That last part is inferred, and has not been measured there.
The leader asked for that walk three times in a commit. It also did so every 2 s while the workers wrote, because it looked for its claim by listing the folder above the staging.

| Change | Requests of the leader for each part |
|---|--:|
| Before | 10 |
| A publication tells the version that it has made, and a part that is listed with that version is not published again | 8 |
| A job that has published its commit deletes the records without asking whether their uploads need an abort | 7 |
| The store remembers which uploads it has completed, and deletes their records with the folder, 16 in a request | 6 |

Besides, all records of a try now share one folder, the claim in a bucket is looked up by its name, and the staging is not listed again to verify the parts.

**The result.** `bench/commit` publishes 800 parts to SeaweedFS 4.48 behind 20 ms a request. The versions took turns in two series, on a host with a load of 250 to 460 on 32 cores.

| | `923f5424` | Now |
|---|--:|--:|
| Seconds to the job's end, first series | 4.4, 3.8, 4.6 | 3.1, 2.6, 2.7 |
| The same, second series | 5.8, 15.1, 5.3 | 3.6, 3.7, 4.0 |
| Requests | 8,063 | 5,613 |
| Requests in a row, second series | 75 to 92 | 65 to 69 |

With the last change, the window and [the first part as an upload](late-copies.md), a dev build took 3.7, 3.5 and 3.7 s in 4,886 requests. `923f5424` took 5.1, 3.9 and 6.1 s between them, in 8,064. The load was about 150.

The changes were not timed one by one. The target of 5 s is met, but the old version sometimes meets it too: one machine does not show the fleet's 55 s, so only a run there can confirm the cure.
We had guessed that latency was the limit. The longest chain of requests explains only 1.4 s of the time, and the rest is work in the server, the proxy and the leader.

**Options that were not taken.**

- A wholly flat staging, with the attempt in each name, would save one folder more, however many parts there are. The folder of a try lets one call fence and abort a retracted commit, also one of an earlier release.
- The workers do not share the work. A committed job needs no workers, and the leader has [up to 256](bugs/publishing-can-swamp-the-leaders-machine.md) publications in flight.
- Three of the six requests of a publication serve its witness. One witness for a whole commit would save them, but it could not name the uploads that a later job may abort.
