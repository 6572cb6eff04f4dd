# Loading and budgets for graphs larger than memory

A graph had to fit in memory, at 10 to 18 bytes an edge. All shuffled edges waited there too, which is 13 bytes more for each
edge with hashed ids. This page has the decisions of loading and of the budgets.

## The scratch limit acts as a small disk

Spools, copies, messages and pages all write to scratch, and each already had a way to give up room on a full disk. A limit
for pages alone was written first (d9b6ee5d), but it would have left the others unbounded. Now every scratch file is charged to one counter.
A write beyond the limit fails as one on a full disk does, and the free space that callers see is no more than the limit leaves.

The coordinator knows each worker's limit, or its disk's size, and deals partitions by memory and scratch together. What is free on a disk
changes with its other users, so only the executor checks that, before each stage.
