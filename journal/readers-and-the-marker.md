# Readers move parts only once the job is done

**The problem.** The manual let a reader take parts as soon as `_SUCCESS` appeared. The leader then had to tell such a reader from damage, by link counts, change times and files of equal content.
[Two](bugs/reader-that-acts-between-two-looks-loses-the-answer.md) [bugs](bugs/reader-that-empties-a-bucket-at-the-marker.md) showed that this cannot be done: the storage holds the same files in both cases. A wrong guess published an answer twice.

| Option | Outcome |
|---|---|
| Guess better | Each of four earlier fixes left a case, and the guessing had grown to 278 lines |
| A marker alone means done | It gave [a done job without a part](bugs/part-deleted-just-before-the-marker-passes-for-taken.md) |
| Write again if no marker is listed after the fence | It keeps more jobs alive, but a reader that has taken the marker and a part gets that part twice |
| **Once the marker may have been tried, no part is removed or written again** | Chosen. It needs no evidence but the log and the leader's own calls |

A marker may have been tried if this leader has called for it, if it has inherited verified parts, or if one is listed. The job is done if its marker was confirmed or is listed, and that listing has exactly the verified parts.
Otherwise it fails, withdraws the marker and keeps its parts.

**What it costs.** A reader that moves a part before `done` now fails the job on a disk too. So does a part that is lost while the marker is in doubt, which used to be written again.

**A wrong guess.** A lost marker used to be replaced by going back to `Committed`, which may publish parts again. We logged `Verified` with the new marker instead, and so skipped the only proof of whose parts those were.
A test on real processes then gave a done job with a part of zeros that had the right size and time. The parts are now proven before a new marker is staged.

At first a job that missed a part failed at once. A slow copy of its marker then landed after its end, and stood over half of the rows until the next sweep. The job now waits 20 s for either file to show.

## Outputs that have been copied

After a restore, a coordinator read an output once and logged its new versions, [which another job's files could share](bugs/a-restore-makes-two-outputs-look-alike.md). Now no new version is trusted: if the listing is not the published one, each `wait` reads the parts.
That also covers outputs outside the store. Checksums alone would accept another job's equal answer, which the manual rules out, so a marker with another job's receipt still counts as a change.
A client asks anew after 2 to 30 s without a reply, so the reading belongs to the job and not to the request.
