# A backup of a bucket can stop Python's job in the copy

**Harm:** time. **Status:** open. **Found by:** a tester who took backups of a busy store without a pause, and adopted them.

Both cases need a job whose output lies in the store, as it does without `output=`. Neither gave a wrong answer, and the original is not affected.

**The backup falls within the job's publication.** The job fails in the copy, since a part "was written by another job or program", and must be submitted again.
A part in a bucket proves its origin by metadata, which a copy lacks. For an output that is named by `store:`, no other job can be the writer, so `is_copy_of` could go by the checksum there. Retraction also tells files by their origins, and would need a test.

**The backup goes to a folder, and falls between the submission and the claim.** That is a matter of milliseconds. The job stays queued in the copy, and its reason names an empty file to make.
On a disk a job needs its submitter's token or its own claim, and a submitter leaves no token in a bucket. It could leave one for such an output, at the cost of one request.

**Test.** None yet.
