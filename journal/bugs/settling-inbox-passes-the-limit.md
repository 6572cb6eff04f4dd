# A worker of a job that settles took far more than its memory when its peers had several threads

**Harm:** memory. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Six million vertices linked to the same 250,000. On 12 workers of 4 threads with `--memory 300MiB`, `sssp` was admitted and one worker peaked at 435 MiB. With one thread each it peaked at 175 MiB.

**Cause.** The budget allows one message from each member for a vertex. But each thread's district sent its own, and the receiver kept all of them until the barrier.

**Fix.** A member merges its districts' messages for each partition before it sends them, in the order of the districts, so a run still repeats. The plan's count is now a true bound. Counting a target once for each district would have refused jobs that fit.

**Test.** `a_member_sends_one_message_to_a_vertex_however_many_threads_it_has`.

**Cost.** A district's messages leave only when all districts of its worker have settled, so sending no longer overlaps the slowest of them. Fewer bytes cross the network.
