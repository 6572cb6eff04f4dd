# On S3, the right to read and list exactly the input folder was not enough

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** Under a policy for `links/*`, the job failed with the advice to check its credentials.

**Cause.** The first request asked for an object named `links`, and its refusal ended the search.

**Fix.** After that refusal the folder is listed, and the refusal is reported only if that finds no file.

**Test.** `markers_of_folders_are_not_files_and_the_right_to_read_a_folder_is_enough`

**Cost.** None.
