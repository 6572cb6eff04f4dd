# A Rust program's list of strings loses the boundaries of its items

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** The values `["new york", "x"]` and `["new", "york x"]` were both written as `new york x`.

**Cause.** `Output for Vec<T>` in `crates/program/src/output.rs` joins the items with spaces. It does not quote them, as the writers do for arrays of strings and lists of string ids.

**Fix.** All lists quote their items by one function.

**Test.** `the_items_of_a_list_can_be_told_apart`.

**Cost.** An item that is empty, or holds a space or a quote, is now written in quotes.
