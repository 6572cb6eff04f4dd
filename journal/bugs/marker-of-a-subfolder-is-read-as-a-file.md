# In a bucket, the marker of a subfolder was read as an empty file

**Harm:** broken promise. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A folder with the subfolder `monday.parquet/` was refused as damaged.

**Cause.** A listing drops the final slash of a key, and only the marker of the listed folder itself was passed over.

**Fix.** An empty object is left out if other objects lie under its name, or if no object has exactly its key.

**Test.** `markers_of_folders_are_not_files_and_the_right_to_read_a_folder_is_enough`

**Cost.** None.
