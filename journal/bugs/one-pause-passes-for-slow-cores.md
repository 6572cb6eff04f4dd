# One pause in a small load passed for slow cores

**Harm:** time, and the last bits of a sum. **Status:** fixed before any release. **Found by:** `a_spare_on_the_same_machine_takes_over_and_pagerank_keeps_its_bits`, on a busy host.

**How it showed.** A job of 40,000 edges evicted both workers of a machine while it loaded, as "709.5 times as slow as the others".

**Cause.** A machine's speed counted as known once it had itself coded edges for 0.1 s. A worker that was stopped while it coded met that bound by the pause alone.

**Fix.** The median machine must have coded for that long too.

**Test.** `a_pause_in_the_coding_of_a_small_input_is_not_taken_for_slow_cores`.

**What remains.** With ten runnable threads for each core, some workers of tiny jobs are slower for seconds, above all those that must wake a second thread. Partitions then move, as the rule intends, and tests
that expect a fixed number of workers or fixed bits without `--repeatable` can fail. Four did so at loads of 170 to 450 on 32 cores, and the test above now asks for `--repeatable`.
