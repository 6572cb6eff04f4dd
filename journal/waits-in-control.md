# What bounds each wait of the control plane and the client

Every loop that waits or retries in `lockstep-control` and in the client's commands was read against three rules. Each call to storage is timed. No cause is
retried for ever unless the job advances or the cause is a true outage. Whatever waits says why.

| Where | It waits for | What ends it, or shows it |
|---|---|---|
| `Io::persist`, under every claim, listing and check | An error that may pass | Any other error ends it. The last one is the job's reason, and [a standby takes a turn](bugs/a-leaders-bad-mount-holds-a-job-up.md) |
| `log`: reading, appending, scrubbing | The store, even through refusals | A fault in the log ends the process. The obstacle is the reason of each job that needs the log |
| `log::foreign`, `claim::judge` | Another cluster's store | 75 s, and the claim then stands |
| `claim::check_unrivalled` | A racing claim | 2 s |
| `claim::keep_staging` | Nothing: it looks every 2 s | The commit, or a refusal |
| `commit`: checking, copying, surveying | The output's storage | 15 minutes of refusals or of a missing copy under one leader, and 20 s for a lost upload. An outage shows as the reason |
| `ending::release` | The output's storage | 75 s, or after a commit 20 s of refusals. An outage shows as the reason |
| `fingerprint` | A listing for a client | [10 s](bugs/wait-outlasts-what-it-cannot-mend.md) |
| `desk` | Vetting, and proof of the lead | 2 s and 1 s. A cancellation waits for the log, and the client says so |
| `admission` | Workers, or its turn | The reason says which. A job fails if the cluster never had enough. A claim holds others up for 15 s at most |
| `diagnosis`, `checkup` | Evidence | One failure timeout, or four and the time limit |
| `vacancies` | Holders, absentees, workers that trickle in | Twelve failure timeouts, 60 s, and 2 s after the last arrival or 60 s in all |
| `blame` | Attempts that break down, overflow or are refused | Five to eight attempts if the trouble follows the job, or if [all workers are refused](bugs/refusals-that-are-retried-for-ever.md). A job with a checkpoint [first waits](bugs/a-passing-refusal-of-all-workers-fails-the-job.md) for that to pass. Otherwise the job lacks a sound worker, and says so |
| `bars` | Attempts on evicted workers | Never, since disks and links are mended. They come up to eight failure timeouts apart, and [the queue may pass](bugs/a-stalled-job-blocks-the-queue.md) |
| `handover`, `moves` | A checkpoint, or members that are to stop | 15 s, and a few supersteps, after which the order is withdrawn |
| `permits` | A transfer's end | The loss of its worker or the end of its attempt. One that hangs is `stranded`'s to end |
| `stranded`, `store_silence` | A member that is kept from storage | Twelve or three failure timeouts, if the job can spare it. The member's obstacle is the reason |
| `membership` | Absent workers, and a closed port | Two failure timeouts and the spread of a search. The probe ends with the wait |
| `presence` | A vacancy, rivals, dead beacons | They recur by design, and hold nothing up |
| `departure`, a worker's notice | Hand-overs | 20 s in all |
| `retention`, `checkpoints::sweeper`, `history`, `status::age` | The store, in the background | A refusal ends the try with a warning, or is passed over. No job waits for them, and an ended job's history is given up after 2 minutes |
| A worker's search, `lineage` | A leader | Never, by design. It logs why, and holds its executor at a barrier |
| `Client::call` | A leader's reply | 15 s for a status and 90 s for a change. It says why after 4 s |
| `wait` | The job's end | It shows the job's reason. It ends after 15 s on a store that is unused or [refuses it](bugs/wait-outlasts-what-it-cannot-mend.md), and after 90 s of an output that cannot be checked |
| `submit`'s upload and paths, `token` | The store, and the client's own mounts | 90 s of errors. A call that hangs is named after 4 s |
| `run`, `cluster` | The job, and processes that die | 32 restarts and two for each worker. A cancellation gets 10 s unless the output is committed |
| `doctor` | Everything, on a thread of its own | Its time limit |

Two things remain that a wait cannot end. A call to a dead mount never returns, so a client can only say so. And a job whose workers keep dying whole cannot be
told from one on failing machines, so it is retried as they come back, though it [lets other jobs pass](bugs/two-faults-are-laid-at-the-wrong-door.md).
