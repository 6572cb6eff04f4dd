# A guess at a job's files hides their change, and the job waits without end

**Harm:** hang, with a false reason. **Status:** fixed. **Found by:** a tester of the store and the outputs.

**How it showed.** A job with a folder of edges and a file for `--initial` was migrated from `2fdcd74` or `8565f6d`. Before it ran again, the folder gained a file, and the initial values were written anew.
The job stayed queued, and said that there were "no files found" at the path of the initial values, although the file was there. Before `09bf4d9a` it failed at once, because its input had changed.

**Cause.** For a job without a listing, `list` in `crates/node/src/inspector/mod.rs` keeps as many of the oldest files as the job had. That can leave a whole table without files.
The error of that guess replaces the true listing, and counts as a disk that is away.

**Fix.** A guess replaces the true listing only if it gives an input with the job's number of files.

**Test.** `test_a_job_without_a_listing_fails_if_its_initial_values_are_new`.

**Cost.** None.
