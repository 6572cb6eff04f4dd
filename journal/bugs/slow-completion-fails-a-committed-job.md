# On S3, one lost reply to a slow completion of an upload failed a committed job

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The server took 8 s to complete an upload, and denied knowing it meanwhile. After 4 s the job failed, and left some of
its parts.

**Cause.** The commit took the store's report of a lost upload as final.

**Fix.** A committed job bears such errors for 15 minutes, and shows them as its reason.

**Test.** `a_committed_job_outlasts_an_upload_that_the_server_denies_knowing_for_minutes`.

**Cost.** A job whose upload is really gone fails after 15 minutes instead of 4 s.
