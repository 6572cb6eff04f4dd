# Fragments on a worker whose link has healed were counted, but not used

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** On eight machines, a member was cut off from its peers and evicted, and its link then healed. Later the status said that the checkpoint survives two machines.
Another member was cut off and a spare was killed, and the job waited and then went back to superstep 0. Without the first cut it resumed from the protected checkpoint, as `eff07101` does in both cases.

**Cause.** Since `76e00890`, `Durability::step` gives fragments to an evicted worker once its exclusion has expired, and counts them as protection. `Durability::choose` and `update_attempt` still
left out every worker that was ever evicted for its links and had not been a member since. Two plain deaths cost nothing, probably because the repair passes those fragments on. A member that is cut off seems to hold the repair up with its newer checkpoint.

**Fix.** A worker that has taken a file of a later attempt than the one it was evicted from has shown that its links work, and is read from like any other.

**Test.** `two_machines_are_covered_although_a_third_was_once_cut_off`, and on real processes `audit/aimed/test_healed_workers.py`.

**Cost.** None.
