# What bounds each wait

Every loop that waits or retries in `node`, `executor` and `store` was read against three rules. Every call to storage, to scratch or to a user's code is timed. Nothing is
retried for ever, except an outage whose reason is shown. A command that waits says why. *T* is the failure timeout.

| Where | What waits | What bounds it |
|---|---|---|
| `store`: `bucket/remote` | A request, and each chunk of a reply | 20 s of silence. An upload or a copy gets 45 s and more by its size, while the server answers anything |
| `bucket/manners` | A busy server | 10 s, and then it is an outage |
| `bucket/pending`, `upload` | Completing an upload, and parts in flight | A fixed list of pauses; each part is a request |
| `bucket/mod`, `upload_listing` | Pages of a listing, batches of deletions | Each is a request. A page of uploads that repeats [is refused](bugs/listing-of-uploads-never-ends.md) |
| `folder`, `writer`, `url` | A system call | Nothing can interrupt it. It is noted while it lasts, for the watchers below |
| `folder/directories`, `url`, `pace`, `atomicity` | Remaking directories, following links, the rate limit, racing creates | 4 times, 40 links, the bytes, and the calls themselves |
| `node`: `operations` | The store, at the start | No end; it warns each second. A refusal ends the process |
| `hung_calls` | Any call to a folder, in any process | It [warns](bugs/hung-mount-is-waited-for-in-silence.md) after 5 s. A job's status names the folder after 10 s |
| `inspector` | A listing of the input | 10 s at a standstill and 60 s in a retry, and limits on processor time and memory. It waits for another only [for memory](bugs/inspector-waits-behind-a-long-listing.md) |
| `client` | The leader, and the upload of code | 15 s for a status and 90 s for a change; `wait` has no end once the store has had a cluster. Each says why after 4 s |
| `connection` | Dialling, handshakes, writes, idle callers | 2 s, 10 s, 60 s and 120 s. The machines give up on a silent peer after *T* |
| `event_loop`, `worker/executor`, `notice` | The inbox, the child, a signal | The machine's next alarm; an executor that is silent for *T* is killed. Other waits have threads of their own |
| `executor`: `Assignment::retry` | Storage that is unavailable | The attempt's end. The reason shows after 2 s, and a member that waits alone is left out |
| `Assignment::wait_for`, `Line` | A task, an upload, a permit, the next attempt | The attempt's end, or the worker's |
| `Line::report` | [Any call](bugs/some-calls-to-a-dead-mount-were-not-timed.md) to a folder or to scratch | A folder is reported after 3 *T*. Scratch makes the machine unfit after 12 *T* |
| `storage/probe` | The store's answer to a small read | 16 threads; the silence is reported |
| `scratch` | Room for a spill | 3 s, or 10 minutes while an upload goes on |
| `code/vet` | A user's binary, for its version | A minute, [whatever it leaves behind](bugs/binarys-child-holds-up-its-job.md) |
| `code/guard` | A user's code, [destructors included](bugs/program-hangs-in-a-destructor.md) | `--vertex-timeout` |
| `checkup` | Its trials | The watchdog's allowance for each step, and the checkup's time limit |
| `load`, `post`, `strings`, `replicas` | Rounds of the mesh | The attempt's end; a silent peer is reported after *T* |

A call that a dead mount never answers keeps its thread. It is [abandoned](bugs/call-to-a-dead-mount-outlives-the-remount.md) once the folder has been mounted anew.
