# A slow scratch disk breaks sound workers in a job of pairs

**Harm:** rollbacks, and a sound worker may be evicted. **Status:** open. **Found by:** a tester of replay.

**How it showed.** One worker's scratch disk stalled for over five seconds at each checkpoint of `sssp --pairs --strict`. The three others broke down each time, with "member 3 sent a bad note".

**Likely cause.** A member goes on if its worker does not take a segment, so a computation must finish its collective rounds before it first writes. `Routing::save` writes the answers first, and returns at that error before the vote on a light snapshot. The others take its next message for its vote.

**Test.** `test_a_slow_scratch_disk_breaks_no_other_worker` is expected to fail. It runs only with `--runxfail`.
