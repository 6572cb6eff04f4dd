# A report garbled ids and outputs that looked like signed URLs

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** The skipped seeds `https://x.org/?p=1` and `?p=2` were both `?***`, and so was the end of an output's URL, which Python then could not find.

**Cause.** The whole report was masked, and every query counted as a credential.

**Fix.** Only URLs from the spec and reasons are masked, where the leader makes them. A query is masked only if it may be signed.

**Test.** `other_text_is_kept` and `test_a_report_names_skipped_seeds_as_they_are`.

**Cost.** None.
