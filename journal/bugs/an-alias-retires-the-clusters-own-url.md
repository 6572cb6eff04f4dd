# An alias retires the cluster's own URL, so a restore there is refused

**Harm:** a restored cluster does not start until `store alias` is run again. **Status:** fixed. **Found by:** a tester of the fixes to the operator's tools.

**How it showed.** While the cluster was stopped, `store alias` was run on a machine that mounts the store at another path. The cluster went on working. After a restore at its own URL, every process refused the store as a copy. It was served before URLs were retired.

**Cause.** `alias` in `crates/node/src/admin.rs` retires each URL that its machine does not see. Such a URL works only while `log/` keeps its inode, which a restore changes.

**Fix.** A former URL is refused only by a machine that sees the store elsewhere, and no inode is recorded. On any other machine, a copy there is like a copy at the store's own URL.

**Test.** `test_a_store_that_got_an_alias_while_it_was_stopped_is_restored_at_its_own_url`.

**Cost.** None.
