# A committed job that has lost only its marker deletes all of its sound parts

**Harm:** lost data. **Status:** open.

**How it showed.** Found during the fixes. A job was done. Its store was then put back to a copy from between the commit and the
publication's entry, and somebody removed `_SUCCESS`. The job deleted all of its parts, although each was in the output with its checksum, and
computed them again. The input had changed by then, so the job failed and left the output empty.

**Cause.** A commit names one staged marker. `publish` reports its loss like that of a part, and the only answer to a loss is a retraction.

**Fix.** None has been tried. The marker cannot simply be staged again under its name, or published under a name that the log lacks, since a sleeper could then
mark a later output. What is left to try is to renew the claim, stage a marker under a new name and log a second commit of the same parts.
That needs a bound on the number of such commits, and a proof that the parts are this job's, as in
[the page on equal parts](retraction-removes-an-equal-jobs-parts.md).

**Test.** `a_job_whose_store_goes_back_to_its_commit_keeps_its_sound_parts_although_the_marker_has_been_removed` is expected to fail.

**Cost.** None.
