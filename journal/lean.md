# The Lean runs

## The questions

One machine has shown that a worker can rank 1.07 billion links in 2,304 MiB. It cannot hold even a quarter of the Lean job, which needs over 300 GB of scratch, and its workers share one disk
and have no network to pay for. So these are open:

1. How long do a load and a superstep take when one core also moves the bytes, over 1 Gbit/s and a disk of 250 MiB/s? Which of the three sets the pace, and how far is it from a bare pass or exchange?
2. Do 4 GiB and 24 GB hold a share with hashed ids, also when the survivors of a loss take more?
3. What do the three losses and the joins cost when a share takes minutes to move?
4. Do components of 62 million vertices a worker fit, and survive the loss of two machines?

The smallest fleet that answers them has 16 one-core workers with the full load each, named as 8 machines. Only the full size then shows 64 peers, more than 2^32 vertices and a store that serves all at once.
