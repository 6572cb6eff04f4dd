# A job was done as soon as its marker existed, whatever had become of its parts

**Harm:** lost data. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** Another program replaced a part while the request for `_SUCCESS` was on its way. Or a server finished that copy after the next leader had found a part lost. The job was done, with wrong or missing rows.

**Cause.** The marker was [the point of no return](../output-token.md#the-marker), so the listing that showed it was not compared with the verified parts.

**Fix.** A job is done only once one listing shows both. Otherwise it logs a retraction or its failure, and [either removes the marker first](../output-settlement.md).

**Test.** `a_marker_that_comes_at_any_point_after_a_part_was_found_lost_does_not_make_the_job_done` and `a_marker_over_a_replaced_part_is_removed_under_any_leader_whatever_has_become_of_its_staging_and_label`.

**Cost.** This punished readers that move parts away, so [the rule was narrowed](readers-file-deletes-a-marked-output.md), and a part that is deleted unseen just before the marker counts as taken. The false marker can still be seen for some seconds, since no store makes a write depend on other files.
