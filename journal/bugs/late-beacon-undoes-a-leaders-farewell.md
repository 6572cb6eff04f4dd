# A late beacon undoes its leader's farewell

**Harm:** the cluster has no leader for a failure timeout. **Status:** open. **Found by:** a reviewer of the changes in 0.3.0.

**How it showed.** A bucket took three seconds over one write of the leader's beacon, which was sent again. The leader got SIGTERM and wrote that it had left. The first request then put an ordinary beacon back, and the standby waited.

**Likely cause.** `say_farewell` awaits the earlier writes, and takes a write to be over when its call has returned. But a late beacon is sent twice, and the call returns while the loser is on its way.

**Test.** `test_a_late_beacon_does_not_undo_its_leaders_farewell` is expected to fail. It runs only with `--runxfail`.
