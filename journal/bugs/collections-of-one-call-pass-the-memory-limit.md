# The collections of one call of a Python program can pass the memory limit

**Harm:** memory. **Status:** open. **Found by:** the review that listed the known bugs.

**How it showed.** A call that makes one large list is stopped only after its worker has passed `--memory`.

**Cause.** A thread looks at the process forty times a second, and a call fills tens of MiB in between.

**Fix.** None yet. An attempt had `native/src/arena.rs` reserve each piece beyond a call's first MiB, and guarded every superstep rather than only those of growing values. A call that wanted 800 MB then stopped at 161.3 MiB under a limit of 160, so it was not kept.

**Test.** `test_the_list_of_one_call_stays_within_the_memory_limit` is expected to fail for a long list.

**Cost.** None.
