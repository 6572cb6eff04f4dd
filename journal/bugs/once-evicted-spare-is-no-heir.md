# Leavers handed nothing to a sound spare that had been evicted long before

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A member was evicted for a passing fault, and then stood by. Later all members got SIGTERM, and the store was too slow for their notice. They left with the only copies, and the job went from superstep 4,520 to 0, on that very spare.

**Cause.** A bar stays until its worker is seated again, and the search for workers to take the states over left out all that had one, even if they had served their time.

**Fix.** If there is no other worker, that search takes the spares that have served their time, unless they were evicted for their links.

**Test.** `leavers_hand_on_to_a_spare_that_was_evicted_long_ago`

**Cost.** If such a spare is still faulty, the leavers lose part of their time for the store to it.
