# The audit

Every other test was written by someone who knew the code. The audit asks whether a user who has only the documents gets what they say.
[Its page](../audit/README.md) has the promises, and [another](runs-under-faults.md#the-audit) the counts.

## Choices

**One recorder and one checker,** grown from those of [the runs on separate machines](faults-on-machines.md), whose records still pass.
The recorder deals no fault, so it serves as well where someone else cuts the power.

**A network namespace for each machine.** Links are then encrypted and HTTP needs its token, as between real machines, and no
proxy has to find the addresses. A link is cut one way by giving the sender a wrong hardware address for the receiver.

**Slow links rather than long jobs.** At first jobs had up to 2,000 supersteps at full speed, and most were over in under a second: of 121
in a round, the record showed a fault hitting 4. With workers held to 20 Mbit/s, a tenth of the supersteps, and a first status asked for at once, it was 124 of 229.
A job that a fault hits costs about 6 CPU seconds, with those that it misses.

**A theme for each round.** Where all kinds of fault overlap, some fault excuses almost any rollback or eviction. Rounds in which only the
leader or the store fails show that those cost neither.

**Checks that must be seen to bite.** Each has at least one forgery, 64 in all. The wiretap must find clear packets under `--tls never`, or it has
shown nothing: in the first such rounds it found 51 to 71% of them clear, and none in the other rounds.

## What it found

| Violation | Where | What was done |
|---|---|---|
| A user's code stayed in the store if its job was submitted again after the end, or refused | Most rounds, at `ed130e6` | The documents now say for how long. A client that deleted its upload could race with one whose same job had just been accepted |
| A write by a process that was cut off from the store landed after its job's end, and stayed | 2 rounds of 24, at `c27d296` | The documents now say that the next sweep takes it |
| The queue held two jobs with a bound of one: a job that was being cancelled no longer counted, but was still shown | 1 round of 24, at `c27d296` | Mended in `64a1a5a`; the check is as it was |
| A leader that was cut off from its workers and the standby, but not from the folder, gave old statuses without showing doubt. In the three cases that were read, it learned of its successor within 0.2 s of the reply | Seeds 12004 and 12016, at `058ef42` | Mended in `62427e9`; the check is stricter |
| A leader of 0.1 s resumed a paused job on the first four workers to find it, and left out a sound member | Seed 12013, at `058ef42` | Mended in `03085df`; the check is as it was |
| `peak_store_transfers` was 3 with a bound of 2, in the second in which a paused job's frozen workers woke | Seed 12021, at `058ef42` | The documents now state that limit, and the check was replaced |
| A leader that was already in doubt gave old statuses at once, where the API's page said that it first tries the store for a second | 47 jobs in 17 rounds of 45, at `62427e9` | The page and the check were loosened at first. Mended in `d624ca8`, and both are strict again. Records 1, 4 and 5 of the separate machines, which are older, have seven more |
| A leader that had been frozen for 4.7 s and replaced said `running` of a failed job, within 40 ms of waking. It learned of its successor in the same moment, so its metrics showed no doubt | Seed 15017, at `62427e9` | Mended in `d624ca8`; the check is as it was |
| The folder went away 0.3 s and 0.1 s after a takeover. Sound workers that had not yet found the new leader could not look for it, and after a failure timeout it took them for lost. One job went back from superstep 100 to 52 without its member. Another went on without a member that had joined 0.7 s before, though it had also lost one to a kill. The third only paused | 3 jobs of seeds 15006 and 15018, at `d624ca8` | Mended in `afc94cd`: the wait for them begins again while the leader doubts the store. The check is as it was, and the same seeds pass. An outage shorter than half a failure timeout still eats into the wait |

The check of the first two follows the new words. It allows such a file only after a late submission, a freeze or a cut, and only until a sweep is due.
That bites only in the rounds with a retention of 5 s, since the others end long before their first sweep.

A coordinator that is stopped while it tests a bucket at start-up seems to leave its `.lockstep-race-*` objects there. Two of 44 rounds had them, 24 in all. Nothing promises otherwise.

## A wrong guess

The checker first allowed a deposed leader to serve an old status until 2 s after its partition had healed. One took 3.2 s to learn of its
successor. The API's page gives no time, but promises that such a leader shows its doubt. The recorder now reads `lockstep_leader_in_doubt` with each
reply, and an old status passes only from a leader that was lately cut off and does not deny doubt.

## Where it was looser than the documents

A second reader went over the two checks that had been changed after they failed. Five new forgeries were believed by those, and are now caught.

- **The API.** The recorder dropped a reply that had not changed, so a leader that stood still while the command moved on left no trace. It now notes it again, and
  that showed the old statuses above. A leader without the metric passed as doubting, doubt excused a 500, and neither an old superstep nor a reply from ahead of the command was looked for.
- **What a job leaves.** Any freeze or cut in its lifetime excused a file, even one of another job's worker, or one long over. It must now be
  of a member, a coordinator or the store, and last until four failure timeouts before the job's end. Such a fault still excuses any number of files, and the store is listed only when the round ends.
- **Panics.** A thread could panic in a process that went on, and nothing read the logs for that. Those of `85f1bbf` have none either.

## The last changes to the checks

- **Transfers.** In seed 12021 three workers were frozen 40 ms into a job's first supersteps, when its first checkpoint is due. Another job's first checkpoint then took
  2.4 s, and was complete 0.1 s after they were taken for lost. The peak rose between the leader's last view without them and its next. All that fits leave that
  had passed on, though no log names its holders. The old check forbade what no coordinator can prevent, short of waiting for a lost worker.
  The new one allows one more for each worker that the leader lacked in the view before, for a freeze or a cut that has just ended. Five forgeries each break one of those conditions.
  The count is a peak, so an excused excess hides a later one of the same size under that leader. The two runs at `62427e9` had none.
  In seed 15002 at `d624ca8` the oldest forgery, which adds one to a view's peak, fell on a view just after lost workers woke. That is allowed, so it was believed. The forgery is at fault, and is not yet mended.
- **The API.** An old status from a cut-off leader must now also come a second after the request. For one commit, half a failure timeout into the cut would also do.
- **Cancelling.** The check knew the command's words for a committed job, but not those for a failed one, and twice took a true refusal for an error. It now holds both to the job's end.
  A second reader found that as strict: such a refusal passes only if the job ends done or failed, and a fault nearby no longer excuses a false one.
- **What a job leaves.** The stricter check above was looser in one case: a freeze that was over before a short job was submitted could excuse its files. It no longer does.

## Connections and machines

At `288c196`, seeds 160100 to 160123 ran 1,403 jobs in the older themes with no violation. Seeds 160300 to 160323 ran 433 jobs in the themes `connections`, `bulk`,
`links` and `machines`. No answer was wrong, no job hung, and the 507 faults of single connections in the first two themes cost no rollback. The checker reported seven violations.

- **Six times a sound worker was evicted for another machine's bad link.** A lone complaint was turned on its reporter, even while the status named the other end's machine as slow.
  Now the end on a machine that its peers have lately found slow is the one that goes.
- **Those links broke while new connections were being made.** In seed 160311 one was replaced five times in 1.1 s, and nothing was heard over it. A link hears nothing until a whole record has
  arrived, and we take it that each connection was replaced before that, though no packets were captured. We first doubled the patience with each useless connection. That failed the simulator's seed 7071, which
  stalls replacements too, so a replacement that has carried nothing now gets a quarter of the failure timeout instead of a tenth, and no more.
- **Once a listing without `_SUCCESS` was noted 13 ms after `done`.** It bore the time at which 28 MB had been hashed, and not that at which the folder had been read. The check now goes by when a listing began.

With the doubling, those seeds and 160400 to 160411 ran 775 jobs, and left three violations open. Twice a sound worker was evicted when an attempt began beside a machine that lost 30% of its
packets, before there was a finding against that machine. Once a worker and its executor held 163.4 MiB with `--memory 160MiB`, by a sum that counts their shared binary twice.

At `0908786`, seeds 160500 to 160509 ran 168 jobs in `links` and `connections`, and a sound worker was evicted once more while its job was loading.

## Compression, communities and uploads

The audit gained a Python program that declares a `relative_error`, jobs with `--repeatable`, a scrambled crawl in four Parquet encodings, a listing of
the bucket's incomplete uploads, and the theme `uploads`. There are now 76 forgeries. Since there are more questions and themes, an older seed no longer draws the same round.

| Commit | Seeds | Themes |
|---|---|---|
| `a4f10cc` | 170100 to 170125, 170130 to 170161 | The default ones |
| `a4f10cc` | 170300 to 170311, 170320 to 170339 | `connections links machines bulk` |
| `a4f10cc` | 170500, 170501 | `commit uploads` |
| `a4f10cc` | 170510 to 170524 | `commit uploads workers` |
| `8e3147c` | 170600 to 170607 | `commit uploads` |

These 115 rounds ran 3,438 jobs under 3,263 faults ([all counts](../bench/results/audit/counts-170100.txt)). Six more were stopped for lack of time or cores, and are not counted.
The machine had other work, and its load average was between 70 and 330 on 32 cores. **No answer was wrong, no output was lost or changed, and no job hung.**

- 599 answers had an error that shows rounding. Of those jobs, 130 had rolled back and 24 were hit by a fault of a connection. The worst PageRank was out by 4.9e-12.
  `heat`, which declares 1e-6, was out by at most 1.1e-9, and by 5.7e-16 with `--repeatable`.
- 112 repeatable jobs had a twin, six of them after a rollback, and all agreed in every bit.
- 220 jobs searched the crawl for communities, and 104 of them rolled back.
- 443 listings fell in the middle of a commit.

The checker reported ten violations. All are open, and no check was changed for them. [The records](../bench/results/audit) of the seeds below are kept, but for 170336 and 170337.

| Violation | Where |
|---|---|
| **A sound worker was evicted for a "slow or lossy" link, though all links were alike.** Both jobs ran on the crawl with three workers and `--exchange relayed`, and were 5 s into an attempt | Seeds 170114 and 170519 |
| A sound worker was evicted as unable to reach its peers, when an attempt began beside a machine that lost packets. This was known at a loss of 30%, and now also happened at 20% | Seeds 170333 (30%) and 170309 (20%) |
| An upload stayed in the bucket after its job was done. Its worker had been cut off from the store one way, where the documents name only workers that are killed or frozen. Probably the reply with the upload's id never arrived | Seeds 170102 and 170121 |
| Four jobs on nine workers did not search the crawl for communities. Without faults, its 63,039 vertices are searched on eight workers and not on nine, and twice as many are searched on nine. [The page on input](../docs/input.md#ids) names no least size | Seeds 170320, 170336 and 170337 |

**The first of these needs no fault, and no renumbering.** At `8e3147c`, rounds without faults ran only `checksum` on the crawl, on three workers with links of 20 Mbit/s.
With relays, nine jobs had seven evictions, most of them of rank 0. With relays and `--repeatable`, which does not renumber, six jobs had five. With direct exchange, twelve jobs had none.
We take it that three workers make uneven rows, so that one relays more than the others and its full link is taken for a slow one. Neither older commits were tried, nor `0f9b4b4`, which changes how waits are counted against links.

Under this load a Python job took so long to submit that few met a fault: 11 of `heat`, and no `stir` that finished.

## Copies on peers and moves

Recovery from peers brought [thirteen more promises](../audit/README.md#the-promises), ten checks and seven themes. There are now 92 forgeries. In the older themes faults
overlap, and only 4 of 549 came alone to a running job, so that nearly any rollback had an excuse. The new themes therefore deal one fault at a time. They
also have the default timeouts. The machine had other work throughout, with load averages between 45 and 650 on 32 cores.

| Commit | Seeds | Rounds | Jobs | Hit | Faults | Violations |
|---|---|--:|--:|--:|--:|---|
| `e6bd162` | 180000 to 180005, 180010 to 180014 | 11 | 332 | 132 | 328 | A twice, B, C four times |
| `b2b3bef` | 180100 to 180114 | 15 | 211 | 53 | 103 | C five times |
| `8b79891` | 180200 to 180215, 180300 to 180315 | 32 | 604 | 197 | 524 | A |
| `c55840f` | 180400 to 180415, 180500 to 180515 | 32 | 832 | 332 | 730 | D twice, E |
| `db73e8f` | 180600 to 180607 | 8 | 157 | 45 | 107 | None |
| `fa19da6` | 181000 to 181019, 181100 to 181115, 181200 to 181203 | 40 | 1,182 | 452 | 923 | None ([all counts](../bench/results/audit/counts-181000.txt)) |
| `fa19da6` | 180001, 180004, 180010 and 180509 again | 4 | 204 | | | F |
| `3b8fc12` | 182000 to 182015 | 16 | 453 | 175 | 347 | G |

**No answer was wrong, no output was lost or changed, and no job hung.** The themes changed between these runs, and a seed does not repeat its timing, so a seed that passes
again is weak evidence of a fix. [The records](../bench/results/audit) of the seeds below are kept.

| | Violation | Seeds | State |
|---|---|---|---|
| A | A new leader took a move that had succeeded for a failed one. It raised `attempt`, and the history showed a rollback to before the store's checkpoint | 180001, 180004, 180215 | Fixed, and now checked by the simulator |
| B | When an executor was given up early, the status said `running` with fewer than `--min-workers` until the next attempt began | 180010 | Fixed in `6563356` |
| C | A job's checkpoints stayed in the store after a move | 180001, 180004 | Fixed in `38cf9ef` |
| D | A new leader took sound members for lost at once and rolled back without one, because a paused job listed a dead worker of the same name. That job showed the dead worker as its member again | 180509 | Fixed in `b2bac10` |
| E | A sound worker was evicted while loading, because it could not reach a machine that lost packets | 180505 | Open. It is the limit that the guarantees state for a link that breaks before any traffic has been timed |
| F | A coordinator got SIGTERM 8 ms after it was started, and died of the signal instead of exiting with 0 | 180004 again | [Fixed](bugs/sigterm-at-the-start-kills-the-process.md) from the program's first instruction. It had logged nothing, so the signal may have reached the commands that set up its namespaces |
| G | A worker got SIGTERM seven supersteps before the end. No move came, and the job went on without it at the last superstep, where the documents say that it moves or finishes writing. `attempt` rose, though no superstep was redone | 182011 | Open |

Three older checks changed, and one forgery was mended.

- **Communities.** A crawl need not be searched if it has fewer than 32 edges for each pair of partitions, as the page on input now says. That puts the line between eight workers and nine, where it was seen.
- **Uploads.** A member that was cut off from the bucket may leave one, as the page on operations now says. A cut from its peers alone excuses nothing.
- **Repeatable jobs** are compared only if the record shows their workers after each move, as it already had to after each rollback.
- **The forgery of the peak of transfers** now removes the faults that could excuse it.

Three of the new checks were wrong at first, and were corrected after they had reported a violation.

- When all workers die moments apart, the history has a rollback that names a checkpoint on peers but never resumes. Only the last rollback is now held to the store's checkpoint (seed 180012).
- A repeatable job moved for SIGTERM before its first status had been seen, and the check took that for a move by speed (seed 180109).
- The files of the final checkpoint are named for the superstep after the last, while the status shows the last (seed 180514).

At `fa19da6` the record has 121 moves: 89 for workers that left, 28 for workers that joined, and 4 for slow links. None was for a slow worker, although three were slowed down, so
relief was seen only on earlier commits, four times. The checks of lone faults rest on 32 kills, 15 freezes and 19 SIGTERMs. Nineteen faults came just after a status had shown a move.

**A second reading of the new checks found three gaps, which have [since been closed](#closing-the-blind-spots).**

- `freeze_is_noticed_soon` passed if a freeze was never noticed, since only a late rollback counted against it.
- `only_a_workers_fault_rolls_back` excused a rollback for 20 s after any fault of a worker, so one that a slowed or joining worker caused could pass.
- The correction made for seed 180109 was too broad. A fault of any worker from 20 s before a submission until the first status excused all of that job's moves.

## Closing the blind spots

Aimed cases found over a hundred bugs at `2fdcd74`, and the audit hardly any. It healed every partition within seconds, held only lone faults to the
checkpoint on the peers, and took the engine's word for a job's workers and its age. It now has five more checks, six more themes and 112 forgeries, and
[the three gaps](bugs/audit-excused-too-much.md) are closed. The old checker believes seven of the new forgeries of its own checks.

- **Each rollback needs a cause of its own.** Rollbacks are matched with the faults of members. A kill, a SIGTERM or a freeze explains one for each victim, and none once the job has
  been seen to run without that worker. A slowed worker explains only one in which it is lost. Cuts explain any number, since broken links are tried again.
- **Overlapping faults.** Between two statuses of a running job, the members that faults have struck are taken together. If they are on one machine, or there are none, the job must
  resume from the checkpoint that the first status showed on the peers. Members on several machines that are only cut off must be waited for.
- **The store's lag** is measured in the recorder's time. An upload's length follows from `--store-bandwidth` and the documented sizes, and not from the status.
- **A restore takes back** the statuses since its copy was made. All checks then apply across the gap, so the job may go back to the copy's checkpoint and no further.

For the first time the audit was run against an engine with known bugs, that of `2fdcd74`:

| Theme | What the checker reported |
|---|---|
| `outages` | A job went from superstep 170 back to 0, though no worker had died |
| `tight` | Single kills cost the checkpoint on the peers, and 755 supersteps were redone in a job of 400 |
| `backlog` | The store had no checkpoint after 888 supersteps |
| `mounts` | One worker's read-only mount failed job after job |
| `restores` | A status showed a checkpoint that the store lacked, and a job of 84 s reported 52 s |

The check of a job's age also finds that bug in 139 jobs of the kept records, each of which had met a fault of a coordinator, the store or the power, and in one of the old sample. The sample is therefore a new round, seed 312003 at `fceaff3`.
`members_are_at_work` has caught only its forgery, since no known bug miscounts workers.

At `fceaff3`, 51 rounds with fresh seeds ran 632 jobs under 739 faults, and 28 of those rounds were of the new themes. The load average was between 200 and 1,400 on 32 cores.
No answer was wrong and no output was lost. The checker reported five violations, of two kinds.

- Three jobs stood still for as long as the leader's mount of their input or output hung, beside a sound standby (seeds 316560, 316562 and 316565). That is [fixed](bugs/a-leaders-bad-mount-holds-a-job-up.md).
- Two jobs lost the checkpoint on their peers when the leader alone was cut off from half of the workers (seeds 314520 and 314526). They had waited the two failure timeouts that were promised,
  but a standby reached all of their members. That is [fixed](bugs/a-leader-that-reaches-half-keeps-the-lead.md) too.

On a debug build of `c2a13dc`, eight rounds that dealt only those two faults, 31 times, had no violation.

## What it does not show

Outside `bulk`, `cramped` and `roads`, the graphs have at most 656,000 edges, and no job has more than 16 workers, so memory, spilling and balance are hardly tried. Folders are in memory
and a killed process loses no write, so durability rests on the power cuts. No bug was planted in the engine for the audit to catch.
