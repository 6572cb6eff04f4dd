# On S3, a job was done without `_SUCCESS` if the server gave its copy up after saying 200

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The copy of the marker was answered with 200 and a blank body. The job was `done`, and `_SUCCESS` never appeared.

**Cause.** Nothing looked for the marker after its copy.

**Fix.** `Bucket::publish` looks for the target after a copy. The commit also lists the output until it shows the marker and every part, and
takes the fingerprint from that listing.

**Test.** `a_job_is_done_only_once_its_marker_has_been_seen` and `a_copy_counts_only_once_the_server_has_made_all_of_it`.

**Cost.** None.
