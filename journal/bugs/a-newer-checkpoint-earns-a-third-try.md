# A program that raised in a long job was tried three times or more

**Harm:** lost time. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A job with much work to lose took three attempts to fail, although the guarantees say that it tries once more.

**Cause.** Any progress made the job forget its first failure. A newer checkpoint in the store counted as progress, and the second try often saves one on its way back to the failing superstep.

**Fix.** The failure is forgotten only once the job has passed the superstep in which it happened.

**Test.** `a_second_try_earns_a_third_only_by_passing_the_superstep_that_failed`.

**Cost.** None.
