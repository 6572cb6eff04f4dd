# An upgrade fails an open job whose input is away for a moment, or has gained a file

**Harm:** a confirmed job fails. **Status:** open. **Found by:** a tester of operations.

**How it showed.** Jobs were queued under eff07101. When a coordinator of this version started, each failed within seconds if its folder or one of its files was away, or if the folder had a further file.
After a restart without an upgrade, the same jobs waited for their files and were done.

**Cause.** A build cannot read another's listing, so `list_again` in `crates/control/src/job/input.rs` lists the input on the coordinator. It takes every error and every difference for a refusal.

**Test.** `test_a_queued_job_waits_for_its_input_after_an_upgrade` is expected to fail when the input is late.
