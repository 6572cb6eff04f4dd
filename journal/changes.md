# Sending changes where histories do not fit

**This was deleted after 0.3.0,** as [the last section](#why-it-was-deleted) says. The last commit that has it is `1a85a6ee`.

**The problem.** A link codes each sum against the last one of its mirror, which takes 8 bytes at both ends. [A Lean worker](lean.md) has no room for that, and sent about 35 bits a value
where 15 would do. [Teleport](teleport.md) left the idea of sending changes for want of a proof.

**The choice.** In an attempt without histories, PageRank rounds each share *at its sender* and sends the difference from the share of its old rank. A receiver adds the sum to its rank. Nobody keeps
anything more. The sums are then small multiples of a power of two, and are coded without loss. The program's part is `programs/pagerank/changes.rs`, and the engine's is `engine/strict/changes.rs` and `engine/coding/multiples.rs`.

## The proof

Let `N` be the number of vertices, `d` the damping and `b = (1 - d) / N`. Let `A` be `d` times the transition matrix, in which a sink links to all vertices. It has no negative entry. The exact ranks are
`r[0] = 1 / N` and `r[k+1] = b + A r[k]`, so all are at least `b`. Inequalities hold for each vertex. Write `x[k]` for the computed ranks, and `e` for 7/16 of the declared error, which is 3.7e-10. Steps 1 to 5 take arithmetic as exact.

1. **The rounding.** A sender of degree `n` rounds `x / n` to the nearest multiple of `g`, the greatest power of two within `2 e b / n`. That is off by at most `g / 2`, so its `n` shares together are those of a rank `x + p` with `|p| ≤ e b`.
   The code adds and subtracts `2^52 g`, whose last place is `g`. A share that is at least as large is a multiple of `g` already. Call the result `s(x)`. It depends on `x`, `n` and `N` alone.
2. **The differences telescope.** An attempt first sends `s(x[j])` whole, and the receiver computes its rank afresh. After that it sends `s(x[k]) - s(x[k-1])`, and the receiver adds `d` times the sum, and the change of the dangling rank.
   The second term has the very bits that were sent before, because the sender still holds `x[k-1]`. So in each superstep `x[k+1] = b + A (x[k] + p[k])`, as if whole shares had been sent. The dangling rank is not rounded.
3. **The induction.** Suppose `|x[k] - r[k]| ≤ e (r[k] - b)`. Then `|x[k] + p[k] - r[k]| ≤ e r[k]`, and so `|x[k+1] - r[k+1]| ≤ e A r[k] = e (r[k+1] - b)`. It holds for `k = 0`, where there is no error. **So every rank is within `e` of itself,** on any number of workers.
4. **Attempts with histories** give each sum an absolute error, of at most `e b` in the rank, and round nothing at the sender. From `|x[k] - r[k]| ≤ e r[k]` they get `e A r[k] + e b = e r[k+1]`. That is the same bound, but without the slack of `e b` that step 3 needs.
   An attempt with changes regains it first. It resumes only from a checkpoint whose messages are sent again, and it sends those with no absolute error, which gives `e A r[k] = e (r[k+1] - b)`. So the two kinds may follow each other in any order, and `e` counts once.
5. **Relative errors** come from supersteps with whole sums and from rounded checkpoints. Each multiplies non-negative terms by a factor, so they add to `e` as before: up to 7/16 and 2/16 of the declared error. No change is ever rounded this way, or saved.
6. **The floats' own errors** differ from those of whole sums, because one that is made in a rank stays there until the next whole superstep. Let `u` be 1.1e-16, let no term of a sum be rounded more than `c` times, and let there be `K` updates.
   An error `y` that stays from update `j` on adds `y + A y + ... + A^(k-j) y` to the ranks of update `k`. Terms in `u` squared or `u e` are left out.
   - `r[k] = b (1 + A + ... + A^(k-1)) 1 + A^k 1 / N`. So `r[k] ≥ (1 - d) (1 + A + ... + A^k) 1 / N`, and `r[k] ≥ (1 - d) r[j]` for `j < k`.
   - `r[j] - r[j-1] = (A^j 1 - d A^(j-1) 1) / N`. So the sums of update `j` are off by at most `c u (A^j 1 + d A^(j-1) 1) / N`, which adds at most `(1 + d) c u r[k] / (1 - d)`.
   - The addition to the rank is off by at most `u r[j]`. Since `A r[j] ≤ r[j+1]`, that adds at most `K u r[k] / (1 - d)`.
   - The whole sums with which an attempt begins are off by at most `c u r[j]`, and that stays too. If `L` supersteps with changes follow, it adds at most `c u (L + 1 + 1 / (1 - d)) r[k]`.
     Each of those takes on one `c u`, which makes its `1 + d` a 2. The whole superstep rounds nothing on a link either, so its own share pays for the rest.

   So each superstep with changes costs a relative error of `u (2 c + K) / (1 - d)`. It rounds no sum on a link, and so leaves its share of step 5 unspent, which is `e / (K + 1)`.
   **PageRank sends changes only if the cost is within that share** (`bound_covers`), and otherwise sends whole sums. For 50 updates at 0.85 that allows a `c` of 4,800.
7. **The engine bounds `c`** from its plan (`most_additions`). A row is summed in stretches of 4,096 edges and four lanes, which takes 1,029 additions, and one more for each stretch. A mirror gets one total from each block of its member, and a relay and
   an inbox two mirrors from each member. With Lean's partitions of 4.2M edges and 200,000 senders that is about 3,300. Stretches used to have 16,384 edges, which would have failed the test.

**What is still assumed.** The dangling rank is a sum too, of the sinks' changes. An error in it acts like a change of `b`, so it is not passed on `K` times. With `c'` roundings it costs `2 c' u d² / (1 - d)²` in all. The 1.5e-10 that the declared
error leaves allows a `c'` of 21,000 at 0.85, and PageRank also requires that `K / (1 - d)` is below 1,000. The code does not bound `c'`: a shard whose sinks are not lumped adds them up one by one, as it does with whole sums.

Steps 1 to 4 need only `r ≥ b`, but step 6 needs the uniform start. So seeds, initial values, `--weighted`, `--tolerance` and `--repeatable` keep whole sums.

**What the design's own proof lacked.** Its bound is that of step 3, and is right. It spent 7.4e-10, which leaves no room for an attempt of the other kind or for a rounded checkpoint, so we give up one bit. It also took
the floats' errors to grow by only `1 / (1 - d)`, and missed that they persist.

**Lumped sinks** have no ranks to add to. They aggregate only their change, which does not depend on their old ranks, and the master adds that to the dangling rank. The last update but one is made of whole shares, so that sinks catch up.

## Checkpoints, guests and replay

| Option | Outcome |
|---|---|
| A job sends changes from its start, and checkpoints keep them exactly | No rule regenerates a change from a rank, so each checkpoint needs its inboxes, and no float can be rounded. I estimated 10 bytes a vertex in place of 4, which would take back half of the gain. The header would need a flag too |
| A whole superstep before each checkpoint | It costs two of every five supersteps' gain at Lean's interval |
| **A checkpoint pretends that whole shares were sent** | It has the ranks and the usual rule, and is the same as any other. Each attempt decides anew, so moves and guests need nothing |

A hub's messages cannot be regenerated, so a graph with hubs keeps whole sums. An attempt with changes is never replayed: a second run may round one share the other way, and the survivors would keep that difference for good.

## What it gains

These are bytes an edge and superstep of `web` in URL order with `--compress always`, where a throwaway switch ruled histories out. Counts repeat, so each is one run. They predate the shifts in `multiples.rs`.

| | Plain | Whole sums, coded alone | **Changes** | Histories |
|---|--:|--:|--:|--:|
| 67M edges on 8 workers, 50 updates | | 0.347 | 0.260 | 0.117 |
| 12M edges on 3 workers, 50 updates | 0.628 | 0.364 | 0.285 | |
| The same with hashed ids, 30 updates | 0.738 | 0.437 | 0.383 | |

The runs with whole sums, which is how `923f5424` codes, had a damping of 0.95 or 0.97 to rule changes out, and that costs them up to two bits. A prototype saved 25 to 39% on 64 workers, where whole sums take more bits than here.

**A wrong guess.** I expected one power of two for each group of 32 sums to cost about a bit more than the prototype's count of trailing zeros. But degrees are heavy-tailed, so one term's fine steps widen the whole group, and
changes took 29 to 33 bits. Groups now code each number's trailing zeros where that pays, but in the table's second row that gave only 0.280 for 0.285. So the guess about the cause was mostly wrong too, and the gap to the prototype is open.
That run had `--memory 100M` in place of the switch, and its worst rank was off by 4.9e-11.

**The main job gains nothing.** Histories take under half the bytes of changes, because they also predict each change from the one before. Coding changes against a history would round about two bits more coarsely on 100 machines,
but loses more than that to the mixed steps; this was reasoned and not run. Nor can early supersteps be given a larger error: a tree of depth `j` passes an error that was made `j` updates ago on in full.
What is left there is [the count of each vertex's senders](teleport.md#what-is-left).

## Why it was deleted

It was to stay only if it took a tenth off a whole job. These are seconds for 50 updates of `generated:web?scale=22` on four one-thread workers with `--memory 210MiB --compress always`, in turns on an idle machine of 32 cores.
The capped link is a loopback device that the four share.

| | With changes, `1a85a6ee` | Without | Ratio of the medians |
|---|---|---|--:|
| Bytes, MB | 582 | 755 | 0.77 |
| A free link | 5.58, 5.78, 5.93, 5.85 | 5.36, 5.49, 5.37, 5.96 | 1.07 |
| 1,600 Mbit/s | 6.44, 6.96, 6.87, 6.82 | 7.43, 7.47, 7.45, 7.47 | 0.92 |

So it took 8% off at 400 Mbit/s a worker, and cost time on a quick link. On a much slower link it would gain up to the 23% of the bytes, which was not timed.
Against that stood the unbounded sum of the sinks in its proof, errors that stay for good, and attempts that could not replay.
