# `store adopt` misses a live coordinator with a long failure timeout

**Harm:** a live store gets a new secret, and its jobs are held. **Status:** open. **Found by:** a tester of the operator's tools.

**How it showed.** Given a live store by mistake, the command succeeded if the coordinator ran with `--failure-timeout 30s`.

**Cause.** `check_stopped` in `crates/node/src/admin.rs`, which `migrate` uses too, watches the beacons for 2.5 s, although a longer failure timeout makes them rarer.

**Test.** `test_a_live_store_is_not_adopted_whatever_its_failure_timeout`, in `python/tests/known_issues/test_known_store_tools.py`, is expected to fail. No fix has been tried yet.
