# `verify-shares` and `verify --cache` accepted a wrong output by what they had found earlier

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A summary from an earlier input and output filled the place of a share that had not run. A cached answer was
used for an input that had been replaced with the same size and time.

**Cause.** A summary's fingerprint covered only names, and a cached answer's only sizes and modification times.

**Fix.** Both now cover a hash of the contents of local input files, or the ETags of a bucket's. A summary also covers the sizes
and versions of all parts. An answer is not kept if the input changed while it was computed.

**Test.** `a_cached_answer_is_not_used_for_other_edges_of_the_same_size_and_time` and
`a_summary_of_an_earlier_input_or_output_gives_no_verdict`.

**Cost.** `--cache` and `--share` read a local input once more, without parsing it. Answers that were cached before are computed
again.
