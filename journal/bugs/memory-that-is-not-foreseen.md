# The rows of `--each-source` took a worker beyond `--memory`

**Harm:** memory, and so a killed pod. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** With 80 sources on a star of 100,000 vertices, a worker passed its limit of 96 MiB.

**Cause.** Values grew on the heap, and only their fixed size was admitted. The output was also made for 1,024 vertices at a time, however many rows each had.

**Fix.** Lists ask for memory [as they grow](searches-are-charged-for-every-vertex.md). The executor grants that, and what saving them takes, evicting pages if need be. If there is no room, it gives up
the attempt and advises enough for all sources. With `--max-distance` that figure is extrapolated from the searches so far. The crowded labels of `--nearest` are reserved in the same way. Batches of output are cut by rows.
So that a refusal while loading allows for the rows too, such a job first counts its seeds and targets.
Spilling the rows would let such a job finish, but would be a new feature.

**Test.** `the_advice_before_any_search_allows_for_the_rows_of_each_source`, `the_rows_of_each_source_stay_within_the_limit_and_the_job_resumes_on_the_advised_worker` and `the_rows_of_many_sources_that_reach_nothing_are_written_within_the_limit`.

**Cost.** Such a job reads the process's size in every superstep.
