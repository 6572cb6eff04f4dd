# A Rust program's list of strings loses the boundaries of its items

**Harm:** wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** The values `["new york", "x"]` and `["new", "york x"]` were both written as `new york x`.

**Cause.** `Output for Vec<T>` in `crates/program/src/output.rs` joins the items with spaces. It does not quote them, as the writers do for arrays of strings and lists of string ids.

**Test.** `lists_of_strings_with_spaces_can_be_told_apart_in_the_output`.
