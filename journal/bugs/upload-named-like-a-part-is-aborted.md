# On S3, another program's upload is aborted if it lies in a job's output and is named exactly like a part

**Harm:** lost data. **Status:** open.

**How it showed.** Found during the fixes, by reading. If another program is uploading `OUTPUT/part-00007.tsv` when a job claims `OUTPUT`,
and nothing else is there, the job aborts that upload. The other program then gets an error. Any other name makes the job fail before it
starts.

**Cause.** A job must abort the uploads that an earlier job has left, which a sleeper could otherwise complete. S3 lists an upload with its
key and its id, and does not show its metadata.

**Fix.** None was built. Refusing the output instead would refuse the next night's job whenever a worker had died as it began an upload.
Marking an upload by a part that is never completed may keep other servers from completing it at all, which could not be tried here. What is
left to try is a second, empty upload beside each part's, under a hidden name, which is begun before it and aborted after it. That doubles
the uploads that a job must free.

**Test.** `another_programs_upload_is_not_aborted_although_it_is_named_exactly_like_a_part` is expected to fail.

**Cost.** None.
