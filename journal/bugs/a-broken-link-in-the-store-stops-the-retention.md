# A broken link in the store stops the retention

**Harm:** no job expires, and histories and stray files stay. **Status:** open. **Found by:** a tester of operations.

**How it showed.** With a dangling link under `clients/` or `jobs/`, an ended job stayed listed beyond `--retention`. Each sweep only logged a warning that named the link.

**Cause.** `survey` in `crates/control/src/coordinator/retention.rs` lists those folders whole, and a listing fails at a link that it cannot follow.

**Test.** `test_a_job_expires_although_a_user_keeps_a_broken_link_in_the_store` is expected to fail.
