# Every ending settles its output

## The problem

Testers found a job that was done with half of its rows, a marker that stayed in a cancelled job's folder, and claims that outlived their jobs.
Each ending had its own idea of what to clean, and forgot whatever it could not do at once.

## The rule

The log says how a job ends, and one procedure, the *settlement*, drives the output to that state until a listing confirms it. A job that is done keeps its whole answer. Any other keeps no file, except for [parts that a reader may have seen under a marker](#changes-under-the-marker).

| Choice | Other option | Why |
|---|---|---|
| A job is done once one listing shows the marker and the verified parts | [The marker alone decides](output-token.md#the-marker) | That called a job done over a loss that its leader knew of |
| The eraser of a settlement is not logged | A final retraction in the log | Files must also be removed after the job's end. Staging the eraser before looking for rival claims fences a zombie just as well, since the next job deletes that staging |
| The log says only that a job is unsettled | A further entry once it is settled | A missing token cannot tell a finished release from a missing disk, and a bucket's copy has no deadline. So often nobody could write that entry, and repeating a settlement is harmless |
| A failed job without its claim leaves its parts | Removing them | After a restore, they may be those of an output that was confirmed |
| A job whose marker is there and whose claim is gone has ended before | Checking its parts again | Its owner may have changed them since. `wait` reports that, as it did before the restore |

In a bucket, the last rule mistakes one case. If the claim is deleted by hand and a part is harmed, both between the last listing and the next leader's look at the marker, the job is done and only `wait` fails.

## Changes under the marker

[A simpler rule](readers-and-the-marker.md) has replaced what this section describes.

Demanding exactly the verified parts [punished readers](bugs/readers-file-deletes-a-marked-output.md), who act as soon as the marker appears. Mostly the kind of change decides. On a disk a published file is a link to a staged one, whose change time says when that link was made or went. A deletion in a bucket has no time.

| What the leader sees | Outcome |
|---|---|
| Harm, and no marker | It fences the marker, and retracts or fails. A marker that lands after that is false, and goes with the parts |
| No marker, although one has appeared, and some other change | Done. A reader has taken it |
| Its marker, and a part is missing that went after it, or that is in a bucket's folder under another name | Done. A reader has taken it |
| No marker, a part is missing, and [something points to a reader](bugs/reader-that-empties-a-bucket-at-the-marker.md) | The job fails |
| Its marker, and any other part is missing | The job fails |
| A marker, and other content under a part's name, or a further part beside all of its own | The job fails |

In the last three rows, before and after cannot always be told apart. We chose the outcomes that delete no sound part, since a reader may have seen the marker: such a failure removes the marker alone, and nothing is written again.

At first every missing part counted as taken, which called a job done whose part was deleted just before the marker. Now a reader that takes a part out of a bucket's folder before the leader's next listing fails the job instead. That loses nothing, and confirms nothing false.

## Reading the parts back

On a disk the leader reads four parts at a time, after they have been linked into the output. Asking the workers would spread that load, but a committed job needs no workers.

Writing 228 MB of TSV took 2.65, 0.57 and 0.42 s before, and 1.85, 0.65 and 0.68 s after. That is only a rough bound: the machine was crowded, the new build was not a release build, and the parts were in the page cache.
Over NFS the whole output must cross the leader's link, which has not been measured.
