# A sound machine gets a smaller share if the job's messages fill its link from the first moment

**Harm:** a needless move. **Status:** a limit. **Found by:** the tests of the state machines.

**How it showed.** Sixteen machines have equal links, and two of them carry a fifth more. One of those used to be moved out, and taken back once the job had proved no faster.

**Cause.** A link that has never been seen to keep up looks like a slow one, and only a move tells them apart.

**Fix.** That move now only makes [its share smaller](../shares.md). It leaves only if the others then wait for it far longer than the network's noise explains.

**Test.** `busier_machines_whose_links_have_never_kept_up_stay`.

**Cost.** None.
