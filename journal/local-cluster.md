# A local cluster that leaves nothing behind

`run`, `demo` and `cluster` start real coordinator and worker processes. Two needs pull against each
other: after Ctrl-C the children must live long enough to cancel the job, or its claim and staged parts
stay beside the output folder; after SIGKILL they must die with nobody left to tell them.

- Each child leads its own process group, so a terminal's Ctrl-C reaches only the parent.
- The kernel kills the children when the parent dies (`PR_SET_PDEATHSIG`). A pipe that each child
  watches would be portable, but a stopped worker never reads it. The price is that this is Linux only.
- The temporary folder belongs to a sweeper process, which removes it when a pipe held by the parent
  and all its descendants closes. The parent cannot do that after SIGKILL, and the coordinator would
  race with executors that are still saving.

We sent SIGINT, SIGTERM or SIGKILL to 240 runs at random moments from start-up to after the end. None
left a process or a temporary file, the slowest took 0.8 s to stop, and all 135 that had not finished
could be run again into the same output folder. One SIGKILL, between `_SUCCESS` and the end of the job,
left the hidden folder of the claim beside a complete output.

## What the command costs beyond the job

`web24` on 16 workers, on a busy machine; the ranges are of four runs each.

| | Before submission | After `_SUCCESS` |
|---|---|---|
| Default checkpoints | 17 to 36 ms | 215 to 291 ms |
| `--checkpoint-every 0` (a busier minute) | 34 to 74 ms | 70 to 131 ms |

The processes are gone about 50 ms after `_SUCCESS`. The rest is the removal of the saved graph and
checkpoints, on ext4 mounted with `discard`. We guessed that freeing their pages was the cost, and that
removing files side by side would end it. It did not: 187 to 285 ms, and in isolation 16 files of 50 MiB
went in 89 ms against 121 ms. That was not worth its code. Exiting before the sweeper has finished would
hide the time, but then the command would end with its store still there.
