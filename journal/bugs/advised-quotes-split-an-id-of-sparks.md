# The advised `--quotes` made two vertices of an id that Spark had escaped

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** Between tabs, Spark writes the id `#a\b` as `"#a\\b"` in the first column and bare in the second. The job advised `--quotes`, and with that had two vertices for the one id.

**Cause.** Text with tabs needs `--quotes` for any quoted id, and the option also turned off [the refusal of Spark's doubled backslashes](sparks-escaped-backslash-stays-doubled.md).

**Fix.** It does so only with commas or semicolons, where it has no other purpose. Other delimiters, such as `|`, need it as tabs do.

**Test.** `test_the_quotes_that_tabs_need_do_not_vouch_for_sparks_backslashes`.

**Cost.** Spark's quoted ids that truly have two backslashes need commas or Parquet.
