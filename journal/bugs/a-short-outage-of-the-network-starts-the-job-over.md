# An outage of the network for a few seconds started the job over

**Harm:** starting over. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs; who found the further case during the fixes is not recorded.

**How it showed.** No packet got through for 2 to 4 s. The first workers back accused the rest, which were given up at once, and
both copies of some partitions went with them. Found during the fixes: an outage between the workers alone got about half of them
evicted.

**Cause.** A suspect's silence counted in full although its accusers had been just as silent. Broken links led to evictions
whatever those cost.

**Fix.** A silence that most members have shared lengthens the wait for all of them. Links that broke in such an outage, or whose
evictions could cost the checkpoint on the peers, are first tried in two more attempts with the same members.

**Test.** `a_silence_that_all_members_have_shared_accuses_none_of_the_last_to_come_back`,
`links_that_all_break_together_are_tried_again_before_evictions_cost_the_checkpoint`, and the simulator's
`an_outage_of_the_whole_network_never_costs_the_checkpoint_on_the_peers`

**Cost.** A lasting partition that takes both copies of something is acted on two attempts later, or about three failure timeouts.
