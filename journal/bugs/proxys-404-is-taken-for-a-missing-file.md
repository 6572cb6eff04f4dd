# A proxy's own 404 was taken for a missing file, and failed a job that was loading

**Harm:** starting over. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A proxy that had lost its server answered 404 for some seconds, and the job failed because its input had "vanished". A saved file that was read meanwhile would count as lost.

**Cause.** A 404 to a read was believed whoever had sent it. A proxy's 402 and 451 were also still refusals for a job that had reached its bucket.

**Fix.** A 404 to a read that has neither an error code nor a provider's header counts only if it comes again after a listing, which such a proxy fails. That failure, a 404 without a code to a write, a 402 and a 451 are
[outages for a job that has reached its bucket](passing-wrong-certificate-fails-a-running-job.md).

**Test.** `a_proxy_that_blocks_a_bucket_or_has_lost_it_is_an_outage_after_contact`, `a_404_without_a_code_is_believed_from_a_server_that_can_be_listed`, and two cases of `a_job_that_has_reached_its_bucket_waits_while_something_else_answers_in_its_place`.

**Cost.** On an emulator whose 404 is bare, finding an object missing takes three requests. A worker whose own endpoint gives only such replies for the input is left out after twelve failure timeouts instead of at once, and if all workers have one, the job waits and says why.
