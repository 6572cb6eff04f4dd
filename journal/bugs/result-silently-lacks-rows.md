# A Python result gave only some of its rows, or those of a later job

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A result that a process pool returned lacked rows in about one read of six. So did one from which a part had been
removed, and a result whose output folder had been filled again gave the later job's rows.

**Cause.** `Result` read whatever Parquet files lay beside a `_SUCCESS`. A pickled result did not own its folder, which the pool's process
removed.

**Fix.** A result notes the names, sizes and times of its files when it is made. Each read checks them before and after, and checks that the
rows add up to the job's vertices. A temporary result that is pickled or copied carries its files, and the copy owns them. If the output
cannot be reached when the result is made, the files are noted at the first read.

**Test.** `test_a_result_that_has_lost_a_part_cannot_be_read`, `test_a_result_does_not_give_the_rows_of_a_later_job` and
`test_a_copy_of_a_temporary_result_outlives_it`.

**Cost.** One listing after each job, and two for each read. Pickling a temporary result holds its files in memory.
