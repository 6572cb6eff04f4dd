# A copy that was sent twice put `_SUCCESS` over a part of the next job's output

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester, on SeaweedFS behind a proxy that reads a copy's source at once and writes its target late.

**How it showed.** The copy of `_SUCCESS` stalled in the server. Its duplicate won, the job was done within two seconds, and a reader took the output away. The first copy landed 2.8 s late, when the
next job had published 3,313 of its 20,001 rows. A late copy of the first part failed the next job instead, and stayed. In the same way a claim came back after its job had ended.

**Cause.** A create-only copy passed for safe to repeat, because deleting the staging fences it. But that stops no copy that a server [has begun](late-marker-of-a-retracted-commit.md).

**Fix.** A copy into an output and the write of a claim are waited for. Removing the late file afterwards cannot help, since a reader may already have believed it.

**Test.** `a_write_or_a_deletion_that_would_do_harm_if_it_came_late_is_never_sent_twice`.

**Cost.** A stall of one of these held the job for up to 45 s, as it did before requests were hedged.

**Since then.** A copy that came later than those 45 s [could still do the harm](a-very-late-marker-lands-on-the-next-output.md). On S3, claims and `_SUCCESS` are now uploads, which neither wait nor land late.
