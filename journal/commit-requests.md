# The requests of a commit

**The problem.** On 800 workers the commit took 55 s, and both measured jobs paused on a listing of the staging folder that had no answer in 20 s.

**Why the listing stalled.** Each upload's record lay in two folders of its own, so 800 parts made 1,600 folders. SeaweedFS keeps real folders, and walks them one by one for a listing.
On one machine that walk took 0.4 s, against 0.05 s for the same records in one folder. On the fleet each step went to another machine, and 20 s are 12 ms for each. That last part is inferred, and has not been measured there.
The leader asked for that walk three times in a commit. It also did so every 2 s while the workers wrote, because it looked for its claim by listing the folder above the staging.

| Change | Requests of the leader for each part |
|---|--:|
| Before | 10 |
| A publication tells the version that it has made, and a part that is listed with that version is not published again | 8 |
| A job that has published its commit deletes the records without asking whether their uploads need an abort | 7 |

Besides, all records of a try now share one folder, the claim in a bucket is looked up by its name, and the staging is not listed again to verify the parts.

**Options that were not taken.**

- A wholly flat staging, with the attempt in each name, would save one folder more, however many parts there are. The folder of a try lets one call fence and abort a retracted commit, also one of an earlier release.
- The workers do not share the work. A committed job needs no workers, and the leader has 256 publications in flight.
- Three of the six requests of a publication serve its witness. One witness for a whole commit would save them, but it could not name the uploads that a later job may abort.
