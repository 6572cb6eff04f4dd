# Rust's `Harness` differs from the engine

**Harm:** a misleading unit test. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** One program ran both in the harness and as its own binary.

| The case | The job | The harness |
|---|---|---|
| The vertices -1 and 2 are contracted. | The group is -1. | The group is 2. |
| The seeds are 1, 1 and 2. | Each weighs 1/2. | Each weighs 1/3. |
| A seed is no vertex, or an id has two initial values. | It fails. | It passes. |

**Cause.** `apply` in `crates/program/src/harness/changes.rs` orders ids without their sign.
`Harness::seeds` and `Harness::initial` check nothing.

**Fix.** The harness orders and names ids by the signedness in its options, and holds its tables to the rules of a job's.

**Test.** Those in `crates/program/tests/harness.rs`.

**Cost.** A unit test whose tables would fail a job now fails too.
