# A worker with a billion edges on scratch passed `--memory`

**Harm:** broken promise. **Status:** fixed. **Found by:** [the Lean runs](../lean.md).

**How it showed.** The limit was 3,343 MiB. Of 64 workers with ids in URL order, half passed it, and the largest peaked at 3,567 MiB. With hashed ids all 16 workers kept to it
while they loaded, and passed it in the first two supersteps. One reached 3,683 MiB on a machine of 3,983, where the kernel killed it.

**Cause.** Frames that wait for a slow peer's turn are counted, and can fill the pages' whole allowance. Once folded they stay resident as holes in the heap, which are too small for
the totals that replace them. Those take 8 bytes a vertex, or 512 MiB here. The heap was trimmed only while loading and when pages were evicted, and nothing measured a built-in program's process during a superstep.

**Fix.** One thread now measures the executor in every stage (ff6c9583). Near the limit it trims the heap whenever the process has grown by 1/128 of the limit, and if that is not enough it lowers the pages' allowance.

These are the peaks in MiB of ten workers with 10M vertices each, four random links a vertex, and compressed values. One executor was stopped for two thirds of the time.

| `--memory` | Before | After |
|---|---|---|
| 500 | 448 to 487 | 434 to 441 |
| 580 | 514 to 558 | 504 to 516 |

At this size the budget's fixed slack still hides the holes, so these runs show the mechanism but not the excess. Five workers showed nothing, probably because their frames were over 512 KiB and so were mapped singly.

At full size, [64 workers with hashed ids](../lean.md#hashed-ids) kept their limit.

**Test.** `a_process_over_its_limit_returns_the_holes_that_frames_have_left_and_evicts_pages`. No end-to-end test has a share that is large enough.

**Cost.** A read of `/proc/self/status` every 50 ms. Near the limit, frames fault their pages in afresh.
