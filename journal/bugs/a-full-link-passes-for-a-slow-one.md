# A sound machine gets a smaller share if the job's messages fill its link from the first moment

**Harm:** needless moves, and at times a narrower job. **Status:** a limit. **Found by:** the tests of the state machines.

**How it showed.** Sixteen machines have equal links, and two of them carry a fifth more. One of those used to be moved out, and taken back once the job had proved no faster.

**Cause.** A link that has never been seen to keep up looks like a slow one, and only a move tells them apart.

**Fix.** That move now only makes [its share smaller](../shares.md). It leaves only if the others then wait for it far longer than the network's noise explains.
That still happened in one of three runs on 16 links of 300 kbit/s, by a move and with no rollback. A member with one partition left need only be a quarter late, and holding it to the square root of its slowness, as others are, has not been tried.

**Test.** `busier_machines_whose_links_have_never_kept_up_stay`.

**Cost.** None.
