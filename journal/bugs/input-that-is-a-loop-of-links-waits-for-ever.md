# A job whose input was a loop of symbolic links waited for ever

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The job stayed queued, and `run` never returned.

**Cause.** `ELOOP` counted as an outage that may pass.

**Fix.** An input that is such a link is refused at once. A loop above the input is refused once it has lasted for 30 s.
The first fix made `ELOOP` a refusal in every call to a folder. The audit takes a folder away for a few seconds by just such a loop, and jobs that had computed everything then failed. So the store treats it as an outage again, and a worker that starts meanwhile waits.

**Test.** `a_loop_of_links_is_bad_input_and_no_outage`, `a_loop_of_links_above_the_input_is_bad_input_once_it_has_lasted`, and `a_loop_of_links_above_a_store_is_an_outage`.

**Cost.** None.
