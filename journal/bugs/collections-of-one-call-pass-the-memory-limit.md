# The collections of one call of a Python program can pass the memory limit

**Harm:** memory. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** A call that makes one large list is stopped only after its worker has passed `--memory`.

**Cause.** A thread looks at the process forty times a second, and a call fills tens of MiB in between.

**Fix.** A call asks for each piece beyond its first MiB before it fills it. The worker keeps 12 MiB back for the pages of the binary, and counts a piece once rather than for every thread.
In the first attempt, a call that wants more than all else in the process fails its job, with its vertex and a limit to try. [Any other](a-loss-fails-a-job-whose-call-fitted.md) ends the attempt.
A checkpoint takes in messages, so a combiner asks there too. It had reached 168 MiB of 128.

**Test.** `test_the_list_of_one_call_stays_within_the_memory_limit`, where `923f5424` peaks at 176 MiB of 128, and the tests after it.

**Cost.** Beyond its first MiB, a call looks at the size of the process once for every 256 KiB.

**An earlier attempt** kept nothing back, and stopped at 161.3 MiB under a limit of 160.
