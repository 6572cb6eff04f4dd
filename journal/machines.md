# Machines: combine before the network

**Problem.** In the run at full size, 800 one-thread workers sent 948 MB for each machine in a superstep, and 100 workers of 8 threads on
the same machines sent 454 MB. Each worker sent its own value for a target, since none knew that it shared a machine.

**Options.** One executor could serve all the workers of a machine, or those workers could form a row of [the relays' grid](relays.md). The
first was not built: a worker would no longer have its own process, memory limit and failure. The second reuses the relay's combining, and costs a
copy over loopback. Bytes in a PageRank superstep, with 8 names given to `--machine` on one host, as the mean of 10 iterations:

| Between machines (in all), MB | 8 workers of 8 threads | 64 workers, direct | 64 workers, a row for each machine |
|---|--:|--:|--:|
| `generated:web?scale=21` | 26.1 | 37.1 (44.0) | 26.2 (65.2) |
| `generated:power-law?scale=20` | 31.6 | 68.4 (76.9) | 35.2 (103.2) |

The power-law graph's excess of 12% was not traced. One known cause is that hubs' messages travel in the row's note, which reaches each worker
and not each machine.

**Rows of any length.** Members in the same column relay for each other, so one link serves both directions. The columns that a row lacks are
spread over its members by their position among all members. So are rows of half the length or less, or else the first worker of a large machine
would relay for every small machine. A worker that is alone in its row sends its slots straight to their owners.

**The choice.** The figures in [relays](relays.md) put the break-even near 100 KB for a link and superstep, which is about 131,072 edges of a web
graph. The coordinator knows the input's estimated edges and not the program, so a large job with light supersteps may do better with
`--exchange relayed`.

**What failed.** At first each of up to 64 machines had its own row, whatever the bytes. The simulator, with 150 workers on uneven machines,
found a lone worker with 149 links, where the bound is 48: it is its own relay for everybody. Now a light job merges machines, each into the
shortest row, until the bound holds. A job whose links are busy keeps a row for each machine.

The list of machines in each member's plan also broke the simulator's bound on that message at 2,000 workers (11,276 bytes against 11,000), so it
travels as runs.

**Overlap.** A relay used to fold only after its whole row had ended the first leg, so nothing crossed the network while a machine computed. Now a
junction leaves with its last parcel. That needs all workers of a row to serve the other rows in one order. Stripes were left as they were:
each has about 160,000 slots at most, or one partition, so a row holds back about 1.3 MB for each worker however large the graph is.
[Propagation blocking](propagation-blocking.md) later made stripes smaller.

**Which workers.** A job that needs only some of the workers takes one machine if that is enough, and otherwise about as many from each. This was
reasoned and not measured: each link then carries less, and each machine keeps spares, which keep PageRank's bits. Filling whole machines would
send fewer bytes in all, and might suit a cluster that always runs several jobs.

**On real machines.** On 8 machines of 8 cores, 64 one-thread workers sent the same bytes between machines as 8 workers of 8 threads, and their supersteps
were about a tenth quicker. [Scale](runs-on-separate-machines.md#several-workers-on-each-machine) has the figures.
