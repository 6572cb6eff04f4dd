# A file that was out of sight at the instant of its check was removed as the job's own, or was marked as sound

**Harm:** lost data, and a wrong answer. **Status:** fixed. **Found by:** a reader of the code.

**How it showed.** Found during the fixes. The output's disk was away for one call. If a retraction was then checking another program's file that stood in a part's place, it removed that file.
If a commit or a publication was then checking a part that had been altered, the part got `_SUCCESS` and the job was done.

**Cause.** Three looks gave the favourable answer for a listed file that they did not find: those for its origin, its checksum and an eraser's notice. Each relied on the next listing to show that the file had gone, but by then it could be back.

**Fix.** Such a look gives no answer. A retraction and a publication list the folder again, and before the commit the part counts as missing. The test also showed that a retraction could be planned on the empty listing of a bare mount point.
It then deleted the only proof of an altered part, and the job failed. An empty listing now counts only while the disk is in sight, and if four in a row agree.

**Test.** `a_retraction_removes_no_file_of_another_program_whenever_its_disk_is_remounted` and `an_altered_part_gets_no_marker_whenever_its_disk_is_remounted` (machines).

**Cost.** A few more looks for a retraction on a disk that has published nothing.
