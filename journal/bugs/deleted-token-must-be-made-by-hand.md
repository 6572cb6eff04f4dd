# A job whose token had been deleted waited until somebody made that file by hand

**Harm:** hang. **Status:** fixed. **Found by:** the review that listed the known bugs.

**How it showed.** The folder above the output was deleted, or a restored store had a job that had been cancelled since. Submitting the job again, as a nightly script does, changed nothing.

**Cause.** A deleted folder looks like a missing disk to the cluster, and a repeated submission made no token, lest it send the job into a bare mount point.

**Fix.** A submission's key now holds a hash of the mount point under which its token was left. A repeated submission makes the token again only if it sees the same mount point.

**Test.** `a_repeated_submission_renews_the_token_of_a_deleted_folder_but_not_in_an_unlisted_bare_point`.

**Cost.** Such a key has 40 random bits in place of 64. Without a repeated submission the job still waits, and says so.
