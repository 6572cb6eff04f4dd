# A job that lacks only scratch space is refused late in its load

**Harm:** time. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** PageRank on `generated:web?scale=26&ids=random`, with 6 GiB each of memory and scratch space, was refused after 100 s, at 90% of its load.

**Cause.** `load/early_refusal.rs` counted nothing for a job with 16 bytes of memory an edge. It left out the builder, the plan and the room for a recovery, and it judged only what had been read.
The low estimate also takes any graph to have as few rows and as short ids as a crawl in the order of its URLs.

**Fix.** In part. Scratch space now decides too whether a job is counted, by the same stages and margins as after the survey. At half of the input, a lower confidence bound for the other half is added,
and the splits of each half are drawn at random so that it holds. A job that the survey would refuse is thus mostly refused at half. One with hashed ids that lacks less is still refused at 90%.
To refuse that early, the sample would have to count the rows, as by keeping all in-edges of the sampled vertices.
The test's graph has a row for 0.47 of its edges, where the low estimate assumes 0.17. Its job is done with 48 MiB of scratch space, and refused at 90% with 32 or 40. By arithmetic, the 512 sampled vertices would count its rows with a standard
error of 5%, and a bound that allows for that and for the ids' compression might still pass 32. So the sample would have to be several times denser, in a worker that is short of memory. That was not built.

**What failed.** Crediting three quarters of the unread splits with the size of a small one was too cautious to refuse the test's job.

**Test.** `test_a_job_that_lacks_only_scratch_space_is_refused_by_half_of_its_input` and `test_a_job_that_fits_is_not_refused_for_a_pattern_in_its_files` pass.
`test_hashed_ids_that_lack_a_third_of_their_room_are_refused_before_the_shuffle` is expected to fail.

**Cost.** A job with under 64 bytes an edge of memory and scratch space together waits for three counts.
