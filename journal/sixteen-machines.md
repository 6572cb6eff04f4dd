# The main job on 16 machines with a separate store

## The question

`bench/machines/emulate` runs this job on 8 network namespaces of 2 workers. It cannot answer these, which need 128 workers with a core each:

1. Does the background traffic of coded checkpoints pass for a slow link, so that a sound worker is evicted? The emulation's links are all alike, and no host withholds a core.
2. With 86 million edges on each worker, does the loss of two or four machines at once start the job over, and how many supersteps are redone?
3. What do protection and recovery cost when each worker has 127 peers, and the store is spread over machines?

The smallest fleet that has the published load on each worker, and of which four machines are a quarter, is 16 machines of 8 cores.
