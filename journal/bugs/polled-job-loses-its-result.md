# A job that was only polled lost its result, and a `Job` could not be pickled

**Harm:** lost result. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** A script polled `Job.status()` until the job was done, and exited. `cluster.job(id).wait()` then found no files.

**Cause.** The handle took over the temporary output as soon as it saw the end, and it held a local function.

**Fix.** Only the `Result` of `wait` owns the output. A pickled handle keeps the store and the job's key, and neither copy then removes the output.

**Test.** `test_a_result_outlasts_a_handle_that_was_only_polled_or_was_pickled`.

**Cost.** Such an output stays until the cluster's retention removes it.
