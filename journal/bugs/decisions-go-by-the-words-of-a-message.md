# Decisions went by the words of a message

**Harm:** a needless wait or eviction. **Status:** fixed. **Found by:** a review of the design.

**How it showed.** A worker that alone could not write was kept, and its job stood still, if the path in its error held the words "no space left". Missing disks, missing tokens and read-only mounts were told by their words too.

**Cause.** An error of the store had a kind for its remedy, and only its text for anything finer.

**Fix.** `Why` carries a `StorageFault` beside its text, from the call that failed to the leader.

**Test.** `the_words_of_a_path_do_not_make_a_lone_outage_pass_for_a_full_disk`.

**Cost.** The protocol changed.
