# Rust's `Harness` panics if a message is dropped in a superstep that changes the graph

**Harm:** a sound program cannot be tested (P105). **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A program that `drops_unknown_ids` sent to an unknown id while another vertex changed the graph. `Harness::run` panicked with
"no entry found for key". Without that message it agreed with the engine.

**Cause.** The harness keeps the inboxes of unknown ids, and `harness/changes.rs` looks up the group of each inbox's vertex.

**Fix.** An id that has no group has no heir, so its messages are dropped.

**Test.** `a_message_to_an_unknown_id_is_dropped_in_a_superstep_that_changes_the_graph`.

**Cost.** None.
