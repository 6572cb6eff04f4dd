# From the last superstep to `_SUCCESS`

**Problem.** At full size this took 15 s, of which 9 were the copies that publish the parts. A copy moves all the
data a second time. The other steps are the final checkpoint and the staging of the parts, each of which writes 8 bytes a vertex.

**Setting.** Eight machines of 8 cores, with SeaweedFS spread over them, and a ninth for the coordinator and the store's index.
They are virtual machines on shared hosts, so speeds vary from run to run. The dense runs have 64 workers with 5.5 million
vertices each, as at full size, and 32 permits unless the table says otherwise. Every answer was verified. All runs are listed.

| Seconds | Iterations | Final checkpoint | Staging | Publishing | In all |
|---|--:|--:|--:|--:|--:|
| Copies, 64 at once | 10 | 3.4, 5.9 | 1.1, 1.2 | 2.9, 4.6 | 7.5, 11.7 |
| The same | 50 | 1.4 | 1.0 | 3.4 | 5.7 |
| Copies, 256 at once (`29f0ff3`, with its switch) | 50 | 2.1 | 1.2 | 2.7 | 6.0 |
| **Completed uploads** | 25 | 6.8, 1.6 | 1.1, 1.1 | 0.6, 0.7 | 10.1, 3.4 |
| The same | 50 | 1.3, 4.2 | 1.0, 1.0 | 0.9, 0.7 | 3.2, 5.9 |
| The same, with 64 permits | 50 | 1.2 | 1.2 | 1.0 | 3.4 |
| The main job with its three faults: copies | 50 | 1.6 | 1.0 | 2.6 | 5.3 |
| The same with completed uploads | 50 | 2.1 | 1.0 | 0.9 | 4.0 |

In the runs of 10 iterations, and in the first of 25, no earlier checkpoint was complete, so the final one probably waited for the graph
to be saved. We did not find why it took 4.2 s once; the store had been slow for the earlier checkpoint of that run too. In both main jobs the loss
while writing repeated no superstep, and cost 2.4 and 3.0 s more than the table shows.

## Publishing

| Option | Why not, or why |
|---|---|
| More copies at once, or copies made by the workers | With 64 workers all copies are under way at once already, and they take 2.6 to 4.6 s. Each machine has as many bytes to move at any size, so that is the floor |
| Workers write straight into the output | A part would be visible before the commit, and a sleeper could write into a later job's folder |
| Renaming | S3 has that only for its directory buckets |
| Leave a multipart upload incomplete at the part's final key, and complete it after the commit | Chosen. It moves no data |

The mechanism is [inside the store](../crates/store/src/bucket/pending.rs), behind `publish` and `delete_folder`, so the commit has the steps that it had.
The staging holds a small record of each upload. A server accepts an upload's completion only once, and deleting the staging first aborts
every upload that was not completed. A sleeper therefore has nothing to publish, even if it has already read the record.

**A wrong guess** was that a completion with `If-None-Match: *` decides a race, as a put and a copy do. Amazon documents that it does. SeaweedFS
4.48 does not: when two uploads to one key were completed at the same moment, both succeeded in 35 of 40
races on one server and in 37 of 40 across gateways. `29f0ff3` relied on it, and a test of 32 racers showed the mistake. Only the first part's name is ever
contested, so that part stays a true copy. It is cut to one partition to keep the lone copy short. The executor must now know which part
is the first, so the members agree on that in the plan, and the coordinator no longer renames it. Racing completions of the *same* upload, and a
completion against an abort, each gave a whole object or none in 80 of 80 tries.

**What it costs.**

- There are two ways to publish. The copy remains for the first part, prepared graphs, Google's and Azure's buckets, and servers that drop metadata.
- A part takes about twice as many requests. On 600 workers with parts of 56 KB, publishing took 1.4 to 2.6 s in six runs against 1.2 s in two, and
  the job was `done` half a second later still, since each record is read before it is deleted. Copying small parts would avoid that, but then nearly no test,
  campaign or audit would ever complete an upload.
- An upload can be completed only once. If somebody deletes a part from the output between its publication and `_SUCCESS`, the job
  now fails, where it used to copy the part again.
- Coordinators need the rights to list uploads and to abort them.

In return the uploads of a worker that is killed while it writes are now freed, which they never were.

### The requests of publishing

A trace at `b483fb31` shows where [the 3.1 s at full size](#at-full-size) can go, though it has more requests than there were then. From the last staged part to `_SUCCESS`, the coordinator waits for 20 requests in turn, and for the log.
With 30 ms added to each, 16 parts took 1.06 s. Each part takes eight. Six publish it: its record is read, its key is looked at, a witness is begun, the record is looked at again, the upload is completed, and the witness is aborted.
Two verify it. For 800 parts that is 6,400 requests, of which 2,400 write to the store's index. Remembering the records would save one of the eight, and aborting the witnesses after `_SUCCESS` another. Neither was built.

## Uploads whose records are gone

Deleting a staging folder by hand used to stop a sleeper, but it aborts no upload. In a test that deleted it together with the output, the sleeper put its parts into
another cluster's finished output. So a job that has won its claim now lists the uploads in its folder, aborts those of parts, and only then finds the folder empty.
That is one more request before a job starts, and none in its commit.

The job's coordinator may be a sleeper itself, so it lists first, and then proves that nobody needs what it listed: no other job has a claim,
the folder is empty, and the log does not yet hold its own job's start. Upload ids are never used again, so a late abort is harmless.

| Option | Why not, or why |
|---|---|
| Only advise [marking the claim as abandoned](../docs/output.md#abandoned-claims) | It was the first answer, but the guarantee then depended on the operator |
| Abort during the commit, sparing the uploads that the job's records name | It would read every record once more, and a sleeper could still fail the job while it computes |
| Abort when the claim is won | Chosen. The job has no uploads of its own yet |
| Where listing is refused, publish by copies | The danger is the *earlier* job's uploads, so this is unsound if that job had other rights. The job fails instead, and names the right that it lacks |

## The final checkpoint

It stays, and staging still waits for it. For a loss at a random moment it does not pay, since it takes at least as long as the staging that it
protects. But the main job loses a worker while it writes, and that would then repeat every superstep since the checkpoint before: 9 and 15 in the two
runs above, or about 15 to 25 s. [Taking it alongside the staging](recovery.md) has the same flaw. A member could stage as soon as its own file is durable, but
an attempt would then have to outlive a lost member until the other files are in, to gain at most half of the staging's second. We did not build that.

One thing changed. The final snapshot used to queue behind the upload of an earlier one, which for PageRank is twice as large. That upload is now
abandoned. No run above is known to have ended during a checkpoint, so the gain is not measured.

## What grows with the number of workers

- **The final checkpoint** takes a turn of about 0.7 s for each `--max-store-transfers` workers, and 1.2 s if all write at once. For 800 workers that
  would be 17 s with the default of 32, and 2.8 s with 200. The staging is not bounded by permits.
- **Publishing** takes 0.5 s for its steps in sequence, and 2 to 4 ms for each part, which was all that this store's one index and its network could do:
  the same three requests for 600 parts took 1.0 to 1.5 s from a plain script. Of those, 256 are under way at once, where 64 were.
- **Reports and the coordinator's steps** add little. At 600 workers the three phases accounted for all but 0.1 to 0.4 s of the whole.

From that we projected about 5 s for 800 workers with as many permits, and 6.5 s with 200. Amazon's own S3 was not tested.

## At full size

**The projection was too low, and the aim of 5 s is missed.** [On 800 workers](runs-on-separate-machines.md#full-size) with 200 permits, the end took 9.7 s where it had taken 15. Publishing fell from 9 s to 3.1, which is
the upper end of the estimate for each part. The final checkpoint took 4.2 s and staging 2.3, since both wait for the slowest of a hundred machines. Without a final checkpoint the end took 5.9 s.

With the default of 32 permits it took 44 s. The graph was still being saved, so the job waited for half of what was at stake and then wrote without the checkpoint. Both the bound on writers and the final checkpoint
belong to the design of recovery, and are left to its replacement. Beyond that, only fewer parts would shorten publishing on a store with one index.
