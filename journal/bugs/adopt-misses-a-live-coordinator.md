# `store adopt` misses a live coordinator with a long failure timeout

**Harm:** a live store gets a new secret, and its jobs are held. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Given a live store by mistake, the command succeeded if the coordinator ran with `--failure-timeout 30s`.

**Cause.** `check_stopped` in `crates/node/src/admin.rs`, which `migrate` uses too, watches the beacons for 2.5 s, although a longer failure timeout makes them rarer.

**Fix.** A leader writes its beacon at least once a second whatever its failure timeout, as a standby always has. A beacon that stated its interval would have made the command wait for most of a minute.

**Test.** `test_a_live_store_is_not_adopted_whatever_its_failure_timeout`.

**Cost.** A cluster with a long failure timeout writes as many beacons as one with the default. A coordinator of an earlier release that is missed is still fenced by the log.
