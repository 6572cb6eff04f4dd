# A retraction that was held up deleted files that had been put in the output since it began

**Harm:** lost data. **Status:** fixed. **Found by:** not recorded; it was found during the fixes.

**How it showed.** Found during the fixes. A job lost a part after its commit, and its retraction was held up, as it is while no coordinator
runs. Somebody emptied the output and copied an earlier result there. The job then deleted that result, with its `_SUCCESS` if the copy had
not kept the receipt. The same held for the parts of a job that knew the folder by another name.

**Cause.** The files were checked once, before the retraction was logged. After that, any file that was named like a part was removed.

**Fix.** The log names the version of each file that has been found to be the commit's, and nothing is removed while the output holds any
other. Such a file is checked in its turn. If a sleeper has published it, or it is an eraser's copy, the retraction goes on under a new entry.
Otherwise the job fails and leaves it alone. Once the staged parts are gone, a file with the name, the size and the checksum of a committed
part counts as that part. A part that was an upload has no checksum.

**Test.** `a_retraction_that_is_held_up_removes_no_file_that_has_come_since_it_began` and
`a_retraction_removes_what_a_zombie_has_published_since_it_began`.

**Cost.** The entry of a retraction has a number for each published file.
