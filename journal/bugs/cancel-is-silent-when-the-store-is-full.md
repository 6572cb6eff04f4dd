# With a full store, `cancel` and `submit` said nothing for 90 s and then blamed the coordinator

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `status` answered at once, but `cancel` printed nothing, and in the end advised starting a coordinator.

**Cause.** The leader answers such a request only once it is in the log, and the client took that wait for silence.

**Fix.** A client whose request for a change goes unanswered asks the leader what keeps it from writing the log. It prints the answer, goes on asking, and gives the same reason if it gives up.

**Test.** `a_cancel_that_waits_for_a_full_store_says_so`.

**Cost.** The protocol has one more request.
