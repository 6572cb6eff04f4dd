# A relayed job waited for ever for links that it did not need

**Harm:** a job pauses although enough workers reach each other. **Status:** fixed. **Found by:** the simulator, once a second write for each entry had changed what its seeds do.

**How it showed.** Four members exchanged through relays, in two rows. Every link of theirs was cut for good, but two members that had no link could reach each other, and the job needed only two. It tried all four again and again.

**Cause.** When all members are isolated, the job blames the ends of links only if it can do without all of those links. That was taken to mean running on one site.

**Fix.** Members that have no link to each other may stay together too.

**Test.** `a_relayed_job_that_can_run_on_two_members_without_a_link_does_not_wait_for_ever`.

**Cost.** In a real outage, a relayed job that may shrink to the root of its size now tries smaller sets, as one that may run on one machine does.
