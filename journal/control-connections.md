# Replacing a worker's connection to the coordinator

## The problem

The coordinator took a connection for its worker. One that stalled lost the worker after the failure timeout, and one
that was reset lost it at once. Either way the whole job rolled back. The run on 800 workers had shown that single
connections do stall on a congested network while their neighbours flow.

## Noticing a stall

The worker notices a stall towards itself by the silence. It cannot notice a stall in the other direction, so the
leader's directives say when reports are overdue. Either sign makes the worker dial a replacement. With the default
timeout a silence counts after 1.1 to 1.6 s, or 1.6 to 2.6 s among 1,000 workers. The spread is random, and a worker has
only one replacement under way, so a coordinator that is merely slow gets one more call from each worker.

We considered numbering the reports so that late ones could be dropped. That proved unnecessary: a replacement carries
only a greeting until it is answered, and each end stops reading the old connection before it reads the new one.

## Telling a closed connection from a dead worker

| Option | A reset costs | A kill is noticed |
|---|---|---|
| Lose the worker at the close, as before | A rollback | At once |
| Wait for the worker to come back | Nothing | After the wait |
| Probe the worker's port, and wait only if it is not closed | Nothing | After one round trip |

We chose the probe. A proxy accepts connections for a dead process, so a probe also counts a prompt hang-up as a closed
port. The wait was two fifths of the timeout, which by default leaves time for one lost SYN. It has since
[grown](bugs/unheard-close-costs-a-sound-worker.md), for a worker that does not hear of the close.

The simulator's `--bad-control-connections` stalls and resets these connections all through a run, and allows no
rollback. All of 3,000 seeds pass. Of 200 seeds, 79 fail if stalled connections are kept, 33 if the leader does not
mention overdue reports, and 63 if a close loses the worker.

## Priority

Six workers ran `checksum` on `generated:web?scale=22` over links of 200 Mbit/s, shaped by `tbf` with `pfifo_fast` inside
it. The median smoothed round trip of one worker's control connection was 21 ms at `cfb7f4f`, in one run. With the
marks it was 0.2 to 0.9 ms in eight runs. Those also had the new link layer, so we do not know how much of the gain is
due to the marks alone.

The class is AF42, because Linux derives a forwarded packet's priority from the older type-of-service bits, and those of
EF and CS6 do not put it in the first band. The log's traffic to a bucket is not marked, because `object_store` gives no
access to its sockets.
