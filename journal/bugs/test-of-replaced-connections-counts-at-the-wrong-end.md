# The tests of replaced connections counted them at the wrong end

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** Found during the fixes. On a busy host, `a_checkpoint_is_completed_although_connections_are_replaced_while_it_is_saved` waited for a second replacement until its job had ended.

**Cause.** Both ends dialled at once. The sender used and lost one connection that the receiver never took, so the receiver logged one replacement for two faults.

**Fix.** The tests count the sender's replacements of that link, since it must replace each connection on which a frame was struck. The assertions are unchanged.

**Test.** The tests in `recovery/connections.rs` and `recovery/compression.rs`.

**Cost.** None.
