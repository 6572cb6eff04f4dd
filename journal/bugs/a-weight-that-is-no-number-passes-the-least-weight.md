# A weight that is no number passed `--min-weight` beside `--without`

**Harm:** wrong answer, in no release. **Status:** fixed. **Found by:** a tester of the readers.

**How it showed.** `wcc --min-weight 0.5 --without IDS` was done although a weight was `NA`, and that edge joined two clusters. Without `--without` the job failed, as it should.

**Cause.** In a job that leaves vertices out, [the check of weights is deferred](a-weight-that-is-left-out-fails-the-job.md), and a bad one travels as NaN.
The filter for the least weight comes first. NaN is not less than anything, so the edge stayed, and as the program reads no weights, the filter dropped them before the check.

**Fix.** The filter passes such an edge on with its NaN, in a batch of its own. The job and `verify` then either leave it out or fail and name it, so the weight reaches no program.
The test showed that `verify` had the opposite fault with string ids: its pass over the strings failed for such a weight although the edge was left out. That pass now defers too.

**Test.** `test_a_weight_that_is_no_number_passes_no_least_weight`.

**Cost.** One comparison for each edge that passes `--min-weight`, and a batch for each weight that is no number. It was not timed.
