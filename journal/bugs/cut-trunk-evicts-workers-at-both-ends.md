# A cut trunk evicts workers at both of its ends

**Harm:** time. **Status:** open. **Found by:** a tester of replay.

**How it showed.** Fifteen machines had five workers each, so each pair shared a trunk. The link between two was cut. The job rolled back three times, and evicted workers of both machines before it gave up one whole machine. Twelve machines have no trunks, and there the cut cost one rollback.

**Likely cause.** `faulty_machines` evicts a machine only once more than two of its links have broken. A trunk is the only link between its machines, so each attempt yields one broken link and evicts one gateway.

**Test.** `test_a_cut_trunk_costs_the_workers_of_one_machine` is expected to fail. It runs only with `--runxfail`.
