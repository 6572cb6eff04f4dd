# A lost index freed the id of a finished job

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A folder under `log-snapshot/jobs` was deleted. Its job was then unknown, and another program was accepted under its id.

**Cause.** The absence of an index counted as proof that the id had never been used.

**Fix.** The snapshot has a roster of its jobs, and an index that is missing or damaged is made again from the log.

**Test.** `a_lost_or_damaged_index_frees_no_id_and_is_made_again`, and `a_snapshot_without_a_roster_is_used_only_if_it_has_all_of_its_indexes`.

**Cost.** 16 bytes of a coordinator's memory for each expired job.
