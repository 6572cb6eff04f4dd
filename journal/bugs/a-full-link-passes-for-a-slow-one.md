# A sound machine gets a smaller share if the job's messages fill its link from the first moment

**Harm:** needless moves. **Status:** a limit. **Found by:** the tests of the state machines.

**How it showed.** Sixteen machines have equal links, and two of them carry a fifth more. One of those used to be moved out, and taken back once the job had proved no faster.

**Cause.** A link that has never been seen to keep up looks like a slow one, and only a move tells them apart.

**Fix.** That move now only makes [its share smaller](../shares.md). It leaves only if the others then wait for it far longer than the network's noise explains.

On 16 links of 300 kbit/s, machines still left. We guessed that their lateness was to blame, but a trace showed that they were punctual. Some busy time does not shrink with the share, so with 3 partitions of 16 their cores measured as 4 to 7 times as slow.
Cores are now judged only if they are busy for a tenth of a superstep. The needless move remains, where there were three in a minute.

**Test.** `busier_machines_whose_links_have_never_kept_up_stay` and `work_that_does_not_shrink_with_a_small_share_is_not_taken_for_slow_cores`.

**Cost.** None.
