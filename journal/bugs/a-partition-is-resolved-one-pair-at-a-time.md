# A partition was resolved one pair of workers at a time

**Harm:** lost time, and sound workers evicted. **Status:** fixed. **Found by:** a tester of wide clusters.

**How it showed.** Each of two partitions took four rollbacks and about 55 s.

**Cause.** A member complains only of the first peer that it misses, and all on one side name the same one. The leader saw two stars of broken links, and evicted their two centres, one of which was on the larger side.

**Fix.** A complaining member's other silent peers count as broken links too, if they also complain. The leader then sees the whole cut at once.
On a busy machine that still took four rollbacks or more, because complaints came seconds apart, and sound workers were out meanwhile. So a member that others miss now counts without a complaint if its links have broken since the job last advanced.

**Test.** `a_lasting_partition_costs_three_rollbacks_although_its_last_complaints_come_apart` and `the_smaller_side_of_a_partition_goes_at_once_although_each_member_names_only_one_peer`. On real processes, `a_lasting_partition_costs_only_its_smaller_side`.

**Cost.** None. A job with a checkpoint on its workers still tries twice more before it gives up several machines, since the partition may pass. So a lasting one costs three rollbacks.
