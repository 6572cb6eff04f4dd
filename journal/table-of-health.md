# One table of health

**Problem.** A member could be removed in 14 ways. Each detector built its own verdict with its own flags, six places imposed them, and `Diagnosis::examine` had 152 lines.
To learn what a job does about one cause, a reader had to follow it through three files. Five pieces of code asked a second machine about a file, each with its own type for the answer.

**Choice.** A detector reports a member, a cause and since when. `health/table.rs` has one row for each of 17 causes, with its patience, remedy and scope, and with the attempts and sites after which the job is blamed instead.
Its `apply` is the only caller of `Exclusions::impose`. `opinion::inspect` says whether a file is sound, bad or unknown, on the leader and on a worker alike.

## No verdict changed

The order of the old checks might have hidden policy, so the commits before and after were compared.

| What was compared | Runs | Identical |
|---|--:|--:|
| Every entry that the scripted tests write to a log, with its time | 58,885 entries | All |
| The simulator's whole trace and log, in 16 suites | 6,000 seeds | 5,847 |
| The same, with the one intended change taken back | 6,000 seeds | 5,999 |

The intended change is that patience now ends by a timer. A member to which the store is silent used to leave at its first report after three failure timeouts, and now leaves at that time. The rest of such a run then shifts.
In the last seed one of the leader's steps came 2 ms sooner, and all its events were the same. The comparison of the log's entries was also made with that change taken back.
The simulator never makes a member misread a file or miss the input, so those paths rest on the scripted tests.

## What it gained, and what it did not

| | Before | After |
|---|--:|--:|
| Places that impose a verdict | 6 | 1 |
| Lines of `diagnosis.rs` | 432 | 176 |
| Constants in `job/` | 164 | 155 |
| Lines of code in `control`, without comments and imports | 18,435 | 18,515 |

**The code is no smaller,** although we expected 600 lines to go. Little of it was repeated. Nearly every branch is a rule that a bug once called for and that a test holds, so it cannot go while the verdicts stay.
The lines that can go are those of `slow_links`, `trials` and `moves/speeds`, once [one measure of slowness](slowness.md) sets the shares.

Two kinds of patience are not applied by `apply`. A count of attempts is kept by `blame`, which needs it to judge the job as well. A cost is weighed by the detector, which chooses among several findings by it.
