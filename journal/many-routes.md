# Many routes, and the kept graph

## The problem

A table of 100 × 100 distances searched the divided graph from one source after another. On 2.7 million road edges, eight workers took
19 s, one thread 15 to 20 s, and eight plain Dijkstra searches side by side 2.3 s. A front on a road is too thin to keep several workers busy,
and two thirds of their work was redone. Each query also read and planned its graph again.

## What was chosen

**The workers copy the graph and divide the sources.** The copy is made from the loaded partitions, so every input and kind of id works, and the answers go
to their targets' partitions, so checkpoints and the output work as for any job.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A superstep | A slice of 100 ms, across which a search is put aside | One search for each thread: every barrier would wait for the longest, and a million short pairs would take a barrier for every few |
| The state | The answers, and which sources are done | The program's values: a checkpoint and the output would visit every vertex for one route |
| The queue | The radix heap of settling, whose batches allow prefetching | A binary heap, which is what the comparison uses |
| Paths in a divided graph | The members trace them between supersteps | A vertex program cannot: it would have to send by id, which rules out regions and settling, or keep all reached vertices awake for a superstep a hop |
| Where the copy is kept | A file in memory, which the worker lends to each executor | Scratch: a checksum would have to read all of it for each route. A lasting executor: its budget and its channel belong to one job |
| What is kept | The copy, with the partitions' vertex lists | The partitions: from a folder they are in the page cache anyway, and the time goes into the plan and the index by sender |

The rejected options were judged by reading the code, and were not built.

## What is left

- Only `--pairs` and `--each-source` keep a graph or use one. Any other job frees it, even one that would fit beside it, since an executor plans with all of its worker's memory.
- Workers on one machine each make their own copy, where they could map one.
- A recovery makes the copy again on all workers, so that the reload has their memory.
- A job keeps to its way. If its rows outgrow the memory beside a copy, it pauses, and does not fall back to the divided graph.

## A wrong guess

A partition's senders were taken to ascend. They are in order of degree within each block, which the first test on a graph of five edges could not show.
