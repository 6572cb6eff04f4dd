# Survivors do not keep their plans with one worker on each machine

**Harm:** time. **Status:** open. **Found by:** a tester of replay.

**How it showed.** PageRank ran on eight machines with one worker each, and one was lost. All survivors planned afresh. With two workers on each machine they keep their plans.

**Likely cause.** `Succession::pays` asks for relays once guests are over a 64th of the partitions, and a job that exchanges directly has none.

**Test.** `test_survivors_keep_their_plans_with_one_worker_a_machine` is expected to fail. It runs only with `--runxfail`.
