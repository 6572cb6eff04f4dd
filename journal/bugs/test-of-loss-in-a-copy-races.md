# The test of a loss in the middle of a copy sometimes found its job already writing

**Harm:** test. **Status:** fixed. **Found by:** a test that failed.

**How it showed.** `a_loss_in_the_middle_of_a_copy_goes_back_to_the_copy_before` failed on a busy machine.

**Cause.** The test let bytes through at a fixed pace while it waited for a time in the status. The recorder passes over statuses that differ only in their times, and reports come late on a busy machine, so the copy could end unseen.

**Fix.** The test asks for the status itself, and lets bytes through only once for each report. Its assertions are unchanged.
It still failed now and then, because the job rightly resumed from the copy that was under way. The test's network had the rest of that copy in its buffers, and let it through
as soon as the status showed the next attempt, of which the holder had sometimes not heard yet. From then on it now lets nothing through from the lost worker.

**Test.** The same test.

**Cost.** None.

**The tests today.** `a_loss_in_the_middle_of_a_copy_goes_back_to_the_copy_before` has become `a_loss_in_the_middle_of_a_protection_goes_back_to_the_checkpoint_before`.
