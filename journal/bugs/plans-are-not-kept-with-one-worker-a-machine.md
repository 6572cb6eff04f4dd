# Survivors did not keep their plans with one worker on each machine

**Harm:** time. **Status:** fixed. **Found by:** a tester of replay.

**How it showed.** PageRank ran on eight machines with one worker each, and one was lost. All survivors planned afresh. With two workers on each machine they kept their plans.

**Cause.** `Succession::pays` asked for relays once guests were over a 64th of the partitions, and a job that exchanges directly has none. That limit was measured for guests that bypass their row's relay, which add
twice their share to the bytes. Without relays a guest only misses being combined with its adopter's own partitions, which costs a third of that.

**Fix.** Without relays, members on several machines keep their plans while guests are up to a seventh of the graph. Beyond that they plan afresh on purpose, and `INTERNALS.md` says so.

**Test.** `without_relays_plans_outlast_one_machine_of_eight_and_are_made_afresh_once_guests_are_over_a_seventh`, which also verifies the answers.

**Cost.** An adopter sends more values in each later superstep. We counted them on `web22`, for one lost machine. A fresh plan costs about as much as three supersteps, so on eight machines a job that has over 35 left now loses a little.

| Machines | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|
| More values than after a fresh plan | 20%, so the plans are not kept | 8% | 3% | 2% |
