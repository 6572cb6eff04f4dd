# The benchmark of a bad network

The full-size run suffered from stalled connections and lossy hosts, and we needed those faults on one machine.
[`bench/bad-network`](../bench/bad-network) gives each worker a network namespace, limits its link with `tbf` and drops packets with `nft`.
The figures here are single runs of `cfb7f4f` on a machine that was busy with builds, where the job took 12 to 15 s without faults
instead of 8.6 s. They chose the design, and are not results.

| Case | Time | Evictions |
|---|--:|--:|
| Five connections are cut | 50.5 s | 5 |
| One link has 60 Mbit/s | 52.9 s | 0 |
| Two workers lose 20% of bursts | 73.8 and 83.8 s | 1 |
| Two workers lose 20% of single packets | 24.1 and 24.2 s | 0 |
| All links lose 2% of bursts | 19.5 s | 0 |
| All links lose 2% of single packets | 17.6 s | 0 |

## What a lost packet is

On a virtual link the kernel passes up to 44 TCP packets as one, and a firewall rule drops them together. We first split them
everywhere, as a real wire does, and expected that to be the harder test. It was the easier one, with BBR as the congestion control:
beside a busy baseline of 15.4 s, the old commit even met the target. Only the loss of whole bursts came near the factor of 8.8
that had been reported, so that is the default, and `--drop packets` gives the other. Splitting on every link also raised the time without
faults from 18.7 s to 27.8 s on Lockstep's own `web22`, so only the lossy links split.

## Finding a connection to cut

`ss` lists TCP connections, but cannot tell which of them carries data between two workers now, and knows nothing of QUIC's.
A firewall rule notes the protocol and ports of the next large packet between the two, and both ends then drop that flow for good.

## The graph matters

The job sends 5.2 GB on Lockstep's own `web22`, which cannot take less than 13 s at 400 Mbit/s, and 2.6 GB on the yardstick's.
The targets are therefore relative to a run without faults on the same input. `--input` takes the yardstick's graph.
