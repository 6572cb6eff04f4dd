# Connections and threads for fragments

**Problem.** Each fragment had its own TLS connection, and a thread at its target until it was synced. That is 79,200 of each for one checkpoint on 800 workers, and 400 workers used up one host's process ids.

**Outcome.** The threads are bounded, and [since the last section](#a-wide-code-now-keeps-its-connections) so are a wide code's handshakes. A worker serves all callers from a pool of five threads. A connection is a state machine that has a thread only while bytes are ready, so a frozen caller takes none.
Threads that a hung disk keeps are replaced. Each fragment still has a connection of its own, and a thread for its greeting.

`5819b698` also kept each connection for the next checkpoint, and was taken out. With 101 workers one held 49, against the bound of 4√N that
`no_worker_has_more_connections_than_four_times_the_root_of_their_number` checks. We had measured the connections that are made, and not those that are held.

**No lasting design fits everywhere.** A code has a fragment on each of up to 128 machines, so a worker calls that many peers, and is called by as many. With 100 machines of one worker, that is 198 against a bound of 40, whatever is shared.
Beyond 128 machines the handshakes grow only in proportion to the cluster. They take about 75 ms of each worker's processor time for one checkpoint, by the figures below.

| Option | Verdict |
|---|---|
| A pool whose threads serve a whole request | Not built. A few frozen or paced senders would hold every thread for a minute |
| One exchange for each pair of machines | Not built. It would cut the first checkpoint's 79,200 handshakes to 9,900. But each fragment would pass two more processes, and one lost worker would hold up its machine's others |
| Lasting connections between machines, shared by their workers | Not built, for the same reason. With 8 workers on each of 100 machines, each would hold 25 to other machines and 14 to its own. That does fit beside one link for each pair of machines, so it is the next try |
| Fragments on the executors' links | Not built. A link carries only rounds, and ends with its attempt, while protection goes on beside the supersteps and after a loss |
| Lasting connections, and turns on a pool | Built, and over the bound |
| Turns on a pool alone | Chosen |

`bench/fragments` took 11 checkpoints on 64 workers as 16 machines, with scratch in memory. The versions took turns on a very busy host. Each figure is a mean that includes the first checkpoint and the uploads.
The two changes were measured only together.

| For one checkpoint | `923f5424` | `5819b698` |
|---|--:|--:|
| Connections made | 1,025, 1,024, 1,251 | 152, 155, 152 |
| Threads started | 1,293, 1,294, 1,550 | 446, 448, 447 |
| Processor time of the workers' own processes, ms | 1,205, 1,187, 1,460 | 520, 555, 567 |
| Most threads of all those processes at once | 817, 823, 819 | 942, 1,007, 1,001 |

The pool alone gains nothing at a small size. With 32 workers as 16 machines, a checkpoint took 1,592, 1,735 and 1,820 ms against 1,768, 1,645 and 1,733 with `923f5424`, and the peak was 542 to 596 threads against 482 to 558.

The peak is higher in the table too, since the pool's threads linger for a second and a thread for one small fragment hardly lived. But it is now bounded: with scratch on a busy disk, the old peak was 937, 1,413 and 2,746, and the new one 1,034 to 1,079.

On that disk the new version first took more processor time, 2.8 to 4.4 s against 1.6 to 1.7, and in a later pair 2.6 against 3.2. We suspected a loop in the pool. A profile of that pair showed both
versions in ext4, mostly looking for a free inode and waiting for a folder's lock, on a disk that other programs used heavily. A quiet disk, and more than 64 workers, were not measured.

## A wide code now keeps its connections

[A profile](checkpoint-roofline.md) put a connection at 1.4 ms for its two ends, which is twice our estimate, and more than its small fragment costs. So a code of over 16 fragments, which only a cluster of over 16 machines has,
keeps each connection for the next checkpoint. The bound is the group's width and not 4√N: a worker keeps at most 128, and is called by about as many, however large the cluster is. They take no thread, and 160 KiB for both ends.

A worker closes them after 45 idle seconds, or when it keeps no file, and keeps fewer if its memory is short. A connection that has ended is replaced at once, and one that is only late is not. The workers of one host keep none, so they still hold at most 4√N.
Sharing connections between a machine's workers was not built. It would copy each fragment once more, to save only idle sockets.
