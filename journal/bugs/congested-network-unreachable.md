# Workers behind long queues called each other unreachable

**Harm:** hang. **Status:** fixed. **Found by:** not recorded.

**How it showed.** Six workers had 300 kbit/s each, behind a queue of two seconds. A shortest-paths job made seven attempts in 200 s, and passed no superstep.

**Cause.** The timeouts of a link took no account of the round trip, and TCP needs several of those to repair a loss. Packets that arrived behind the gap did not count as signs of life.

**Fix.** A link counts those packets, as in [the slow link's fix](slow-link-redialled.md), and adds four of the kernel's smoothed round trips to each of its timeouts. The same job then ended in its first attempt in five runs of five, after 55 to 61 s.

**Test.** `a_path_with_a_long_round_trip_is_given_time_to_repair_a_loss_and_is_then_given_up`.

**Cost.** A broken link is noticed four round trips later.
