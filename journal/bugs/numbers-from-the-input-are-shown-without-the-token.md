# Ids and weights that are numbers were shown to readers without the token

**Harm:** leak. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** The reasons for a bad seed or initial value had the id, and the aggregators of `scc` had its pivot.

**Cause.** A reason was cut at its first quotation mark, and numbers have none. Aggregators were not withheld at all.

**Fix.** Nothing searches a reason's text any more. A job has a logged `reason_audience`, which narrows for good once the listing, a member's reader or its program has complained, and all of its reasons then need the token. So do all aggregators but PageRank's. A reason with two parts would have kept more in public, but every sentence that the leader composes would have had to carry both.

**Test.** `a_marker_in_any_cell_of_any_table_reaches_no_reader_without_the_token`.

**Cost.** Without the token, the page no longer names the file that failed a job. `/login` lets a browser on loopback give the token.
