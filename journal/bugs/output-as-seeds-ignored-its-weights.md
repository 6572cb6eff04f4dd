# A job's output gave its first field as the weights of seeds, although another was called `weight`

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the changes to the readers, before their release.

**How it showed.** A program wrote `(degree, weight)` as Parquet. PageRank took that as `--seeds`, and weighed the seeds by `degree`.

**Cause.** The rule that a warm start takes an output's first value was applied to seeds and labels too.

**Fix.** For those two, a column that is named for the role comes first.

**Test.** `an_output_gives_the_weights_and_labels_that_it_names`.

**Cost.** An output in text has no names, so it still gives its first value.
