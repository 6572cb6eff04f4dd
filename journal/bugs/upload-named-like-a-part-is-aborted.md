# On S3, another program's upload was aborted if it lay in a job's output and was named exactly like a part

**Harm:** lost data. **Status:** fixed. **Found by:** a reader of the code, during the fixes.

**How it showed.** Found during the fixes, by reading. If another program was uploading `OUTPUT/part-00007.tsv` when a job claimed `OUTPUT`,
and nothing else was there, the job aborted that upload. So did a retraction, if its commit had a part of that name.

**Cause.** A job must abort the uploads that a sleeper of an earlier job could complete, even if their records have been deleted by hand. S3
lists an upload with its key and its id, and does not show its metadata.

**Fix.** A hash of the id, the tag, now tells whose an upload is. Before a coordinator completes an upload, it begins an empty one, the
witness, under a hidden name with that tag, and then looks whether the record is still there. So every upload that a sleeper can complete has
a witness, which no deletion of objects removes. A new job aborts only those, and leaves any other namesake alone with a line in the log. A
record's path has the tag too, so a retraction aborts exactly the uploads that its commit names. Refusing the output instead was rejected,
since it would refuse the next night's job whenever a worker had died as it began an upload.

**Test.** `another_programs_upload_is_not_aborted_although_it_is_named_exactly_like_a_part`,
`a_job_ends_by_aborting_the_witnesses_that_a_dead_leader_has_left` and, on a real server,
`an_upload_has_a_witness_while_its_completion_is_on_its_way_and_none_afterwards` and
`a_coordinator_whose_staging_was_deleted_by_hand_adds_nothing_to_another_clusters_output`. It has not been tried on Amazon's S3.

**Cost.** Publishing a part on S3 takes three more small requests, and a job lists its output's uploads twice more. An upload that has no
record and no witness is no longer freed by the next job, only by a lifecycle rule. If the other program completes its upload, that changes the
output as any write of its would.
