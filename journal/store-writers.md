# How many workers write to the store at once

**Problem.** The brief forbids a flood of 800 writers, so the coordinator hands out permits, and the default was 32. At full size that was far too few. One writer
saves at about 50 MB/s, so 32 used under a fifth of a store that could take 8.6 GB/s. With the default no checkpoint was ever complete, and the job took 139 s. With
`--max-store-transfers 200` the first was complete after 75 s, and the job took 114 s. No fixed number suits both that store and a single disk.

## Options

Only the third was built. The first two were ruled out on paper.

1. **A share of the workers**, such as a quarter. This needs no measurement, but it would put 200 writers on a store that 8 can fill.
2. **Twice the store's rate over the best rate of one writer**, as BBR sizes its window. The best rate has to be remembered. Small files have a much lower rate than
   large ones on an idle store, so a remembered rate from the graph's files would drive the bound to its floor for a small checkpoint. If the best rate is forgotten
   instead, a full store looks idle, and the bound doubles without end.
3. **Hill climbing** ([`bound.rs`](../crates/control/src/permits/bound.rs)). Each trial is compared only with the one before it, at twice or half the bound. A change in the size of the
   files misleads one comparison, and the next corrects it.

A trial's throughput is the bound times the mean rate of its transfers, by Little's law. Counting bytes over a window of time would be wrong by up to a factor of two, because
writers that begin together also end together.

## What it costs

The bound never settles. If `k` writers fill the store, it goes round `k`, `2k`, `k` and `k/2`, so the store is half idle in one trial of four. Saving is behind the computation, so we took
that for the sake of a rule without memory. A new leader begins again at 32. A cluster of up to 32 workers never has anyone waiting, so it measures nothing and behaves as before.

## On real machines

At full size (`925d82a`) the bound rose to its ceiling of 399 in all three runs. The graph and a first checkpoint were in the store 39 to 46 s after the first superstep began, against 52 s with a fixed 200 and never with 32.
That checkpoint was much smaller than the earlier ones, so the comparison flatters the new rule. On 200 workers the bound reached 99, its ceiling there. No real store was slow enough to push it down; only the tests have shown that.
