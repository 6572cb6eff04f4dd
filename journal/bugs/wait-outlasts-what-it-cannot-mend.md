# `wait` never ended if the store kept refusing it, or if the coordinator's look at the output hung

**Harm:** hang. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes. Both came from reading [the loops that wait](../waits-in-control.md). With its coordinator gone and its rights to the store revoked, `wait` tried for ever.
With a dead mount of the output on the coordinator, it waited for ever for a job that was done, and blamed the coordinator. `submit` and `token` said nothing on a dead mount.

**Cause.** A call without a time limit ignored every refusal once it had seen a leader. The listing of a finished output had no time limit.

**Fix.** Refusals that last for 15 s end the call. The listing is given up after 10 s, and `wait` says so, and exits with 1 after 90 s of that. `submit` and `token` say after 4 s what they wait for.

**Test.** `wait_gives_up_once_it_has_no_coordinator_and_the_store_keeps_refusing_it`, `an_output_that_cannot_be_listed_is_neither_there_nor_gone`. The words of `submit` and
`token` have no test.

**Cost.** None.
