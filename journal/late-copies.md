# Copies that a server finishes late

**Problem.** Deleting a copy's source stops no copy that a server has begun. So a part, an eraser or `_SUCCESS` [could land in the next job's output](bugs/a-very-late-marker-lands-on-the-next-output.md).
For the same reason a copy could not be sent twice, and a stalled first part cost 45 s.

## On S3

| Option | Outcome |
|---|---|
| Have the worker stage the first part as an upload, like the others | An upload is completed once, so a racer that loses it must write its whole output again. Prepared graphs and erasers would still be copies |
| Send the data through the leader | A prepared graph is as large as its input |
| **Have the server copy the source into a new upload** (`UploadPartCopy`) | Chosen. Each try has its own upload and record, as `_SUCCESS` already had, and each step may be sent twice |

The first part decides between two jobs that hold one folder, and SeaweedFS lets [two completions both win](finishing.md). The witnesses now decide instead, as the flags of Dekker's algorithm.
A racer begins its witness, lists the folder's uploads, and completes its own only if no other to that key has a witness. Otherwise it steps back for a random time.
We first meant to abort every rival at once, but SeaweedFS denies knowing an upload while it completes it, so an abort proves nothing at that moment. A rival is therefore aborted only once its witness has stood for 2 s.
The listing is left out if the folder already has a file, since a prepared graph would otherwise list thousands of uploads thousands of times.

## On Google and Azure

| Option | Outcome |
|---|---|
| Google's XML uploads, and Azure's uncommitted blocks | They could be recalled, and would need no announcement. But Azure takes no empty block and has no abort, Google's take no condition, and we can try neither service. A wrong guess would break every job there |
| Announce each copy, and let the announcement expire | No provider states how late a copy can be, so the time would be a guess |
| **Announce each copy until it is answered** | Chosen. It needs only puts, listings and deletions |

We had rejected this because a leader that dies at the wrong moment would lose the folder for ever. It loses it only until a person removes one file, which the refusal names, and its own job ends as usual.
A request counts as answered if it could not connect, or if its reply is the provider's own and no 502 or 504. A process goes on listening after its call has given up, so a copy that is merely slow clears its announcement by itself.
How often a real service leaves a copy unanswered is not known. If that is often, the first option is the next step.

These copies are still not sent twice, since each loser would keep the folder. So a stall there costs up to 45 s.
