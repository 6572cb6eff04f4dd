# Less for each worker to do

## The questions

One host cannot answer these, since its fresh pages and packets are cheap, and its machines are all equally fast.

1. On eight machines: which functions, page faults and system calls take the cores' time in each phase, and what does each change gain in turns with `1a85a6ee`?
2. On eight machines: does a move in the supersteps gain anything, and what does it cost beside its price?
3. On 32 machines, which have trunks: where do the plan, the renumbering and a superstep wait that do not on eight?
4. On 100 machines: how long does the main job take with its three losses, in turns with `1a85a6ee`?
5. On 100 machines: what do the load and a frozen machine cost with hashed ids, now that the graph is coded over the peers?
