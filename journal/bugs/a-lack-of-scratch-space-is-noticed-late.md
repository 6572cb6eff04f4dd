# A job that lacks only scratch space is refused late in its load

**Harm:** time. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** PageRank on `generated:web?scale=26&ids=random`, with 6 GiB each of memory and scratch space, was refused after 100 s, at 90% of its load. The manual says that a large input is refused as soon as half of it does not fit.

**Cause.** `load/early_refusal.rs` counts nothing for a job with 16 bytes of memory an edge, and its estimate for a part of the input is only a lower bound.

**Fix.** None yet.

**Test.** `test_a_job_that_lacks_only_scratch_space_is_refused_by_half_of_its_input` is expected to fail.

**Cost.** None.
