# On Azure, a copy that was still pending counted as published

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Azure answered each copy with `pending`. The job wrote `_SUCCESS` beside empty parts, and deleted the sources, so the
copies failed.

**Cause.** `Bucket::publish` took an accepted copy for a finished one, and recognised an earlier copy by its metadata alone, which a pending
one has too.

**Fix.** After every copy it looks at the target. A copy that is pending or short is an outage. One that Azure reports as failed or aborted
fails the job after 15 minutes, without `_SUCCESS`. It is not made again, because that would need a copy that overwrites, which a sleeper
could send into a finished output.

**Test.** `a_copy_counts_only_once_the_server_has_made_all_of_it`, against a scripted server. Azure itself was not tried.

**Cost.** One more request for each copy in a bucket.
