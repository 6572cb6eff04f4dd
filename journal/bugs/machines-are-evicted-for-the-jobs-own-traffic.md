# Sound machines were evicted because the job had filled their links

**Harm:** broken promise. **Status:** fixed for files; open for a link that messages fill from the first moment. **Found by:** a tester of wide clusters.

**How it showed.** With equal links and no fault, the machines that held permits to upload were evicted as "slow or lossy". On very narrow links, so were
those with a little more to send than the median one.

**Cause.** The leader took a link's delay to grow in proportion to its load. In fact it is near zero until the link is full, and then jumps. Saved bytes were
also counted when they entered a buffer and forgotten within a few supersteps, and fragments that arrived and input that was read were not counted at all.

**Fix.** `slow_links/own_traffic.rs` judges such a machine by what it carries. Files excuse it for as long as a link of half the known capacity would need for
them, and no longer than the transfer lasts. Messages excuse it if it has once kept up with half as many, carries half of that capacity, and either has more than the others or a superstep is
only a burst. Nothing excuses a machine that alone loses 5% of its packets.

**Test.** `sound_workers.rs` among the control crate's machines, whose model of the network now has queues, bursts and uploads. The simulator still reports no use of links.
`a_busier_machine_stays_although_its_link_is_full_from_the_first_moment` is expected to fail, since such a link looks just like one that is slow.

**Cost.** A slow machine that uploads is found later. In a job so small that no link has ever carried 128 KiB in half a second, a link that turns slow without
losing packets may stay.

**The try on 800 workers.** Its 24 evicted machines fit this cause, since 32 permits lie on about 28 of 100 machines. But no record says that saving crossed those
links. The two reads of the store that got no answer for 20 s could explain up to half of its 86 s of loading. Only separate machines can settle either point.
