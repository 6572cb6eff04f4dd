# Each job left its token in a sticky folder if its submitter was not the cluster's user

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** A group shared a cluster, and an output lay in a folder like `/tmp`. The job was done, and its token stayed for good.

**Cause.** Only its owner may remove a file from a sticky folder, and the coordinator dropped the error.

**Fix.** The job's claim proves the folder as well as the token does. So such a submitter waits for the claim, and then removes its token itself.

**Test.** `a_token_gives_way_to_its_jobs_claim_only_where_the_claimant_could_not_remove_it`.

**Cost.** A submission into a sticky folder waits for the claim, for 5 s at most. The token stays if the claim takes longer, or the submitter may not read it.
