# Clusters that lasted under two minutes left their beacons, until no client found a leader in time

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Each `run --store` left one beacon, and each Slurm or Ray cluster two. With 700 of them in a bucket that takes 25 ms a request,
every command said that no coordinator answers.

**Cause.** Only a leader that had led for 24 failure timeouts deleted beacons, and a client read them one after another.

**Fix.** A new leader sweeps as soon as its own beacon is in the store, since an earlier leader's vouches for the log's length until then. It deletes
those of earlier terms, those of standbys that have left, and those that are old by the store's clock. Clients read 64 beacons at once.

**Test.** `clusters_that_last_a_moment_leave_no_heap_of_beacons`, `the_last_leaders_beacon_stays_until_its_successor_has_written_one`.

**Cost.** A sweep reads each beacon, where it only listed them.
