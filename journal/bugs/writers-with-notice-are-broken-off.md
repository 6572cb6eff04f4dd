# Writers that got SIGTERM together were broken off after 7 seconds

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to recovery.

**How it showed.** An owner and its holder got SIGTERM as they began a write of 10 seconds, while two spares stood by and the store lacked the last checkpoint. The job rolled back twice and wrote all parts again. Before `4412a69b`, it finished in its first attempt.

**Cause.** That commit cut the wait for such writers from 15 seconds to 7, to leave them [time as donors](notice-while-writing-loses-the-last-checkpoint.md). The coordinator cannot tell how long a write will take.

**Fix.** The wait is 15 seconds again, and the store is sent the last checkpoint meanwhile.

**Test.** `writers_that_have_the_only_copies_get_the_whole_wait_and_then_hand_them_on_or_save_them`

**Cost.** The earlier bug is open again for a store that needs over 15 seconds for the last checkpoint.
