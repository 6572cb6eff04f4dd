# The advice for seeds with weights dropped the weights

**Harm:** advice that gave a wrong answer, in no release. **Status:** fixed. **Found by:** a tester of the readers.

**How it showed.** `pagerank` refused the seeds `alice 9` and `bob 1`, and said to pass `--seed-columns 1`. With that, both seeds counted alike.

**Cause.** [The refusal of a line with two readings](a-line-of-several-cells-is-one-id.md) had one advice for all lists, although the second cell of a seed may be its weight.

**Fix.** For seeds, the advice is `--seed-columns 1,2`. The file stays refused without it, since `Apollo 11` is as likely to be one seed. [Column 1 alone](a-part-of-a-list-is-cut-at-its-spaces.md) is now refused too.

**Test.** `the_advice_for_seeds_before_numbers_keeps_their_weights`, which follows the advice.

**Cost.** Such seeds need the option, which they did not in 0.3.0.
