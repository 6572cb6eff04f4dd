# Shipping a user's program, and stopping one that goes wrong

Only the chosen options were built. The others were set aside on the arguments given, not on measurements.

## Who fetches a user's binary

**Problem.** The example's release binary is 29.5 MB, and 170 MB with this workspace's line tables. A member that has made no
link within the failure timeout is reported by its peers and evicted, and a store may be down for much longer than that.

1. *The worker fetches, and then starts the binary.* It would have to make up its executor's signs of life, and meanwhile nobody
   answers the peers that have the binary already. A spare is always in that position.
2. *The coordinator holds an attempt until all have the code.* A new state in `control` and in the simulator, and one more round trip.
3. *The ordinary executor joins the attempt, fetches, and calls `exec`.* Chosen. The binary inherits the worker's channel and the
   links. That is safe because nothing is read from a link before the first round, and only whole pings are written.
   Neither the worker nor the coordinator knows that it happened, and waiting for the store is the same code as for any other file.
   Since links have had TLS, [the binary makes them itself](authentication.md).

On a graph of two edges, four workers and a folder, loading took 13 to 24 ms with a built-in program and 76 to 155 ms with a binary of
29 MB (five runs each, on a busy machine). In 40 jobs on 12 workers with relayed exchange, 67 executors were killed within 160 ms or so of the
submission, which is about when they hand over. All 40 gave the same bits, and no worker was evicted.

**Versions.** A number that people must raise gets forgotten, so the protocol's version is a hash of that crate's source. The worker
asks the binary for it before `exec`, which also turns a missing shared library into the loader's own message. That alone would
not do: the same binary is the client, and a coordinator may be unable to read its request. So the beacon has the version too.
The worker has since come to ask for [a hash of all the source](builds.md).

## Finding the vertex

**Problem.** A crash or an endless loop must be blamed on a vertex, and the per-vertex loop must get no slower.

Both engines already noted the current vertex, for panics. That note became a relaxed atomic store to a word that another thread can read.
The worry was that the compiler could no longer drop the store, or move loads past it. It does not show. Seconds of computing, the median of five
alternating runs on one worker of one thread, on a busy machine; the graphs are roads, so that vertices count for much:

| | Before | After |
|---|---|---|
| `pagerank`, scale 18, 500 iterations | 1.001 | 0.990 |
| `sssp`, scale 21, settling | 0.277 | 0.267 |
| The Katz example, scale 18, 500 iterations, with the guard's thread | 0.777 | 0.792 |

The slowest of five runs was up to 1.7 times the fastest, so none of these differences means anything.

**Crashes.** A signal handler could write the report itself, but not safely: another thread may be halfway through a message on the same
channel, and naming a vertex allocates. So the handler only records its thread and sleeps, and the guard's thread reports. The kernel says
who sent a signal, so `kill -SEGV` from outside is still a lost executor.

**Time.** The clock would blame a program for a paused machine, and CPU time alone would never notice a call that sleeps. So a call's
length is its thread's CPU time, plus a tick for each look that finds the thread asleep. A call can also sleep in the engine, when it
sends to a peer that is not reading; that is marked and not counted. Without the mark,
`a_call_that_waits_for_a_paused_peer_is_not_taken_for_stuck` fails.

At first only the per-vertex function and the master step were timed, and an endless loop in `along_edge` held its workers for good.
A store for each edge is out of the question, so each item of the engine's parallel work is timed as a whole.

**Memory.** A limit on address space would count what is reserved and never touched, and a counting allocator would put a shared
counter in every allocation and miss a library's own `malloc`. So the guard reads the process's resident memory.
