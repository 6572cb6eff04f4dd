# In a bucket, an empty object with the name of a folder hid that folder

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With the markers that Hadoop's driver writes on Azure, `--vertices` and `--initial` were read as
empty, and the job was done.

**Cause.** Any object at the URL was taken for the whole input.

**Fix.** An empty object gives way to the files under its name. One with content is refused if it is a folder too.

**Test.** `markers_of_folders_are_not_files_and_the_right_to_read_a_folder_is_enough`

**Cost.** Listing an input that is one file in a bucket takes one more request.
