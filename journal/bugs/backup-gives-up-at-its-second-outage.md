# A backup gave up at its second short outage

**Harm:** the backup fails. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A bucket answered 502 for 4 s, twice, over a minute apart. The second time the command exited with 1.

**Cause.** One clock ran from the first error of a round to its end.

**Fix.** Each call has its own clock, and a large file's starts again once the copy has come further than before.

**Test.** `only_an_outage_without_progress_ends_a_call`.

**Cost.** None.
