# Any second column became the weights of seeds

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of public data.

**How it showed.** Seeds with the columns `id` and `topic` were weighted by their topics, so those of topic 0 vanished. Dask's `to_parquet` adds the column `__null_dask_index__`, and its row numbers became weights in the same way.

**Cause.** Seeds borrowed the rule of `--initial`, by which one known name settles both of two columns. Dask's name for an index was not known.

**Fix.** A named column is a seed's weight only if its name is a weight's or `value`, or if the user chose it. Any other second column is refused, also in a job's output. Dask's index is never data.

**Test.** `a_second_column_is_the_weight_of_seeds_only_by_its_name_or_by_choice`.

**Cost.** Weights under a name such as `score` need `--seed-columns`.
