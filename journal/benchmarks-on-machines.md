# Benchmarks on separate machines

How [the scripts](../bench/machines) came to be as they are. [The figures](runs-on-separate-machines.md) are elsewhere.
Those here are single runs on virtual machines with shared hosts.

## The store

SeaweedFS has one filer, so we feared that create-only writes were atomic only within a gateway. They hold across
them: five races of 32 puts and five of 32 copies, over 24 gateways, each had one winner.

| What we saw | Cause | What we did |
|---|---|---|
| 8.7 GB of input took 4 GB of disk, and two gateways used half their cores to serve about 100 MB/s each | It compresses what looks like text | Upload with a type that it leaves alone |
| Four machines of four cores served about 650 MB/s | A byte that is read crosses the network twice | 24 machines of three cores: 2.3 to 3.3 GB/s at the peak |
| Publishing the ranks of 16 workers took 2.9 s | Every copy went through the coordinator's gateway | Deal its connections round them: 1.0 s, on the larger store |
| `done` came 7 s after `_SUCCESS` on 256 workers | It deletes a request's keys one by one: 256 in 4.0 s, or in 0.32 s as 16 requests | Lockstep now sends 32 keys a request, 16 at once: about 2 s on 974 workers |

The peak is not the mean. On 64 workers 17.7 GB took 15 to 20 s to read. The store's machines were uneven, with up to
29% of their time stolen, and we think that the slowest set the pace, but did not try a larger store.

*Writers* are the machines that wrote within a tenth of a second. Wide checkpoints are so small that one permit
serves several workers in that time: on 974 workers, with 32 permits, the count reached 119. Parts of the output are
staged without permits, and there it reached 834.

## Hitting the moment

A victim deals its own fault, since a signal from another machine would come too late.

- **Loading.** `loaded_fraction` is 0.5 in the shuffle. When reading is slow that is late: 15.1 s into a load of 18.1.
- **Writing.** Watching the status for `writing` hit in all nine dense runs. A wide job's part is written before a
  status shows it, so the victim now follows its own executor's log. That hit six times in six on 64 to 974 workers.
- **Watching costs.** One victim was evicted as a straggler before its moment, on 64 workers, and
  [that run](../bench/results/scale/rehearsal-64.json) is kept as a miss. It read the status ten times a second, which may
  have been the cause. At three times a second, nobody was evicted on 256 or 974 workers.
- **Ten at once** were within 0.7 s on 974 workers, and cost two attempts, not one.

A frozen worker's silence counts as `compute` in a report, not as `recovery`.

## Wrong guesses

- We expected a lone survivor not to fit `web24` in 4 GiB. It took 1.4 to 2.0 GiB.
- We expected relays to win from some number of workers on. It depends on the bytes too: on 256 workers the bare
  barrier took 125 ms direct and 18 relayed, but 30 MB a worker took 631 and 708.
- We expected trouble from idle links above 256 machines, and kept those to the store warm. The first checkup on 974
  workers had one round of 0.9 s and found no problem.
