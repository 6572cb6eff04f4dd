# Links that outlive their connections

## The problem

A link used to be one TCP connection, so a connection that was silent for the failure timeout cost a worker and a rollback.
The run at full size lost nine healthy workers that way in 152 s. We saw the same on only 8 machines: with 64 one-thread workers,
`cfb7f4f` evicted five of them in 12 iterations, and TCP counted 32,571 retransmission timeouts. Every worker wrote all that it had into 56
connections at once, and nothing limited what was on its way to one machine.

The old design also could not tell a stalled connection from a peer that was not reading. It left a link unread once that link had ended
the round, and used TCP's window as its only flow control.

## The design

**Bytes are numbered, not frames.** Frames have up to several megabytes. If a new connection had to repeat whole frames, a slow link that
was replaced often would never finish one. With offsets, a frame continues where it stopped, and an acknowledgement shows progress within it.

**A new connection needs no negotiation.** Each end sends again from its first unacknowledged byte, and drops what it already has. We
considered exchanging the two offsets in the handshake, which repeats fewer bytes. It needs a rule for bytes that the old connection delivers
during that exchange, whereas dropping repeats makes such bytes harmless.

**The receiver grants credit.** A fixed window for each connection cannot bound a machine: 8 workers with 99 links each and 64 KiB a link
make 50 MiB. So a machine's workers share a budget and grant it to the senders that ask, a few at a time. The receiver has room for all that
it grants, so it always reads, and silence then really means that something has stopped.

**Either end may dial, and the old connection stays in use meanwhile.** Only the end that has sent something knows that an answer is
missing. If only one end could dial, the other would have to ping several times a second on every link. A connection is in doubt after a tenth of
the failure timeout if the kernel has unacknowledged bytes, and after a quarter if it has none, because the peer is then more likely short of a core.

**Without TLS, bytes that leave the machine carry a checksum.** A link acknowledges whatever it reads, so damage must end the connection first.

## How large the budget should be

These are single runs of 12 iterations, with 200 workers on 25 machines and 17 billion edges. The graph was being saved throughout.

| In flight towards a machine | Median superstep, s | Segments sent again | Retransmission timeouts |
|---|--:|--:|--:|
| 4 MiB | 2.17 | 19,923 | 7 |
| **16 MiB** | **1.70** | 48,287 | 15 |
| Only the buffers' limit, about 256 MiB | 2.06 | 201,615 | 897 |

Hosts vary by about a tenth from run to run, so the times only suggest that 16 MiB is best. The counts are clear.

## What it cost workers with one core

The first version made a superstep on 16 one-core machines about 13% slower than at `cfb7f4f` (0.96 and 0.97 s against 0.83 and 0.87). The slowest of
those machines have no idle time, and each packet also passes through a tunnel on the same core. We guessed that the acknowledgements were
to blame, and that was wrong. These are single runs on 16 copies of `web22`, of which `cfb7f4f` took 1.29 to 1.36 s a superstep. Several were cut
short by the next run, so only their times are known.

| Change | A superstep, s |
|---|--:|
| None | 1.51 |
| Fewer acknowledgements and larger grants | 1.50 |
| The background thread polls every 8 ms instead of every 1 ms | 1.50 |
| Fewer acknowledgements, larger segments, and 4 ms | 1.47 |
| The same, with `TCP_CORK` around each burst | 1.48 |
| The same without corking, with 8 ms and four times the standing credit | 1.43 |
| The same with 16 ms and twice the budget | 1.34 |

So it took both rarer polling and more standing credit, which together let the computing thread move large pieces itself. We kept a polling period that
follows from the budget (16 ms) for a machine's only worker, and doubled the standing credit. [Scale](runs-on-separate-machines.md#several-workers-on-each-machine) has the result.

The doubled standing credit is only for a machine's only worker. With it for all, three jobs on 25 machines had median supersteps of 1.95 to 1.96 s, against 1.84 to 1.86
before. After we took it back they had 1.99 to 2.07, so the difference was probably the hosts' and not the credit's.

On links of 400 Mbit/s the job without faults is 9% slower than at `cfb7f4f`. We did not find out why.

## What it cost on loopback

It cost no time that we could measure. These are medians of five alternating rounds on an idle machine, with 16 one-thread workers and every answer verified.
Single runs differ by up to 28%, so a few percent would not show.

| Job | `cfb7f4f`, s | `288c196`, s | Peak memory, MiB |
|---|--:|--:|---|
| `web24` | 7.99 | 7.69 | 3,064 and 3,187 |
| A power-law graph of scale 24 | 18.14 | 18.33 | 4,609 and 4,963 |
| `web24` with three losses | 14.94 | 14.21 | 2,747 and 2,944 |
| `sssp --strict` on `road22`, with 2,054 supersteps | 2.13 | 2.13 | 1,159 and 1,187 |

Three more rounds at `127786d` gave 7.86, 7.54 and 7.29 s on `web24` against 8.39, 7.29 and 7.30, and 1.86, 1.83 and 2.01 s on `kron22` against 1.65, 2.07 and 1.88.
The background thread's own malloc arena explains under half of the extra memory, and we did not find the rest.

We guessed that the background thread should leave the links within a machine alone (`9d2b516`). That computed 11% more slowly on a power-law graph, in all of six
rounds, so it polls them every millisecond. On a machine that was busy with other programs, the new links computed 16 to 26% more slowly than the old on that graph.

## The size of a write

All encrypted connections shared 2 MiB in each direction, so among 64 workers a system call moved 33 KB. Their buffers now grow with the memory that is lent to the mesh, up to one segment of 256 KiB (`6752de90`).
With 16 workers and `--tls always` on loopback, writes grew from 64 KiB. A job of 20 iterations on `web23` with hashed ids then took 34.8, 34.8 and 35.8 s of processor time, in place of 37.3, 36.6 and 36.4.
The two builds took turns on a busy machine, and those answers were not verified. The later build also reads spools 16 MiB ahead (`f10677e1`), which gains nothing there, since the spools were in memory.
Neither change has been timed by itself on separate machines or on a slow disk.

The shuffle's frames still leave once 32 KiB wait on a link. A higher threshold for all rounds would hold megabytes back until the end of each superstep, so it was not tried.

## What else failed

- **The buffers first followed from `--memory`.** A worker reports what its partitions need, and that then depended on its own limit. Two fault
  tests found jobs that paused although smaller workers could have run them. Now the buffers take a share of what each stage leaves over.
- **Silence was first measured up to the present.** A member that was short of a core then accused peers whose bytes were waiting in its
  sockets. It is now measured up to the last poll.
- **A member that read slowly fell silent on all its links.** A read went on until the socket was empty, and the thread that sends pings waited for that link's lock.
  That thread now passes over a link that is in use, and a long read sends what falls due. We found this while tracing
  `a_relay_that_stops_reading_for_longer_than_the_timeout_neither_blames_nor_is_blamed`, but it is not the whole cause, and that test still failed on an overloaded host until [a later fix](bugs/tests-of-relays-starve.md).
  With about 20 copies on two cores it failed in 7 of 56 runs before the change and in 3 of 53 after it, which is too few to show a gain. In the failures that we traced, the accused member
  had sent nothing for the whole timeout of one second. Its threads were waiting for a core, or were blocked in the kernel, most likely on the address space that
  all members of these tests share. The test then hangs, because a member that gives up keeps its links alive.
- **A link that the member waited for was granted an eighth of the budget each time**, so the bytes held grew with the number of links. Review found
  this. Such a link now gets only the rest of its next frame.
- **A shorter retransmission timeout** (`TCP_RTO_MIN_US`) was not kept. At 50 ms it helped when all links lost 2% (11.5 and 14.1 s against 14.2 and 15.4).
  When two workers lost 20% it did not (14.0 to 24.8 s in ten runs, against 13.5 to 19.8), perhaps because shorter stalls are weaker evidence against those workers.

## QUIC, which was built and not kept

The links also ran over QUIC, through `quinn` 0.11 (commit `1cc7833`, turned on by `LOCKSTEP_QUIC`). Each link was one
stream, authenticated by the cluster's key. The executor's threads copied straight to and from the library's buffers,
with no socket pair between them, and one more thread ran the protocol. It had segmentation and receive offload, MTU
discovery, windows and socket buffers of 4 MiB, and an acknowledgement delay of 2 ms. Only a QUIC client can change its
address, so each executor had one endpoint that answered and one that dialled. The second took a new port whenever one
of its connections had no acknowledgement for 400 ms. We tried the library's Cubic and BBR, and a fixed window of
128 KiB for each link, which ignores loss. Under loss, windows from 32 KiB to 1 MiB did no better than that one.

The job was `checksum` on `web22` with 8 workers at 400 Mbit/s, under `bench/bad-network`. It ran 100 iterations, which
send 5.2 GB, unless the row says otherwise. A cell gives the median of three runs: **wall seconds / processor seconds** of
the whole cluster. Every run that finished was verified. The kernel's TCP used BBR. The machine's 32 cores had a load of 50 to
320, so wall times within about 20% of each other are a tie. The variants took turns, except that the Cubic column ran
later, under less load.

| Fault | TCP before | TCP with redialling | QUIC, fixed window | QUIC, BBR | QUIC, Cubic |
|---|---|---|---|---|---|
| None | 21.9 / 45 | 21.6 / 52 | 22.9 / 78 | 26.1 / 95 | 18.5 / 93 |
| Five connections stop | 59.7 / 61, 5 evictions | 23.7 / 51 | 26.9 / 79 | | |
| All links lose 2% of packets | 28.2 / 54 | 26.3 / 61 | 24.5 / 100 | 33.5 / 108 | 20.3 / 110 |
| Two workers lose 20% of packets, 50 iterations | 23.2 / 29 | 22.9 / 35 | 15.5 / 48 | 22.8 / 58 | superstep 25 after 90 s (one run) |
| All links lose 2% of bursts | | 24.0 / 49 | 19.0 / 86 | | |
| Two workers lose 20% of bursts, 30 iterations | | 38.5 / 25 | 11.6 / 34 | 15.4 / 37 | |

The rows with 20% loss ran with `--min-workers 8`. Where packets are lost, the switch splits offloaded bursts first, and
both protocols lost about as many packets (53,000 to 55,000 at each of the two workers). The rows for bursts do not deal
the same loss to both: a burst of TCP has up to 44 packets, and one of `quinn` has up to 10.

On unlimited loopback with `--tls always`, the medians of six runs were 39 processor seconds for TCP before, 43 for TCP with
redialling and 45 for QUIC with Cubic, whose datagrams could have 6,500 bytes there. Wall times ranged from 5 to 64 s with the
machine's load, and say nothing. In single runs of 30 iterations, QUIC took 17.5 processor seconds with those datagrams,
20.9 with 65,000 bytes and no offload, 22.7 with 1,452 bytes, and 20.2 with two protocol threads. TCP took 16.3.

**We kept TCP.** At an ordinary MTU, the job on QUIC took 1.5 to 1.8 times the processor time without any fault, which is 5
to 8 more seconds for each gigabyte. In a profile, the protocol's thread had 37% of all samples. A worker with one core
would take that time from its supersteps. Moving to a new port did survive all five stopped connections, but at about 0.8 s
each against 0.4 s for redialling. It also cannot save a connection that has closed, so QUIC would still need numbered
bytes and redialling above it. It needs UDP ports to be open, too.

**QUIC was better under heavy loss.** With the fixed window it was 1.5 times as fast when packets were lost, and 3 times as
fast when bursts were. That window never yields to congestion, so it could not be shipped as it is. With BBR, QUIC tied when
packets were lost and was 2.5 times as fast when bursts were. So TCP relies on leaving out a worker whose link is that bad.

**The congestion control mattered more than the protocol.** When two workers lost 20% of packets, Cubic stalled both: after
90 s, QUIC was at superstep 25 of 50, and TCP with redialling at superstep 12 (one run each). TCP's figures above hold only
with BBR, and many kernels use Cubic by default, so links between machines now ask for BBR.

**What failed.** In 2 of the 25 QUIC runs with 20% loss after tuning, a worker was evicted and the job was rolled back; the answers were
right. Their logs were overwritten, twelve of those runs were made to see it again and did not, and the cause is unknown. None of the 10
TCP runs with that loss had an eviction. Nothing was measured between real machines, or with delay on the links.
