# `generate --share` replaced files that it had not written

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A share took any `part-00000.tsv` in its folder for another share's, and replaced it. It did so even to its own
`--base`.

**Cause.** The folder was judged by the names of its files alone.

**Fix.** `generate` first creates `.generated-by-lockstep`, which holds the recipe and the number and format of the files. It is
create-only, and is made only in an empty folder. A share accepts existing files only beside an equal marker. A folder that the
base would include is refused.

**Test.** `a_share_replaces_no_file_of_another_graph_of_the_vertices_or_of_its_base` and
`a_folder_with_other_files_in_it_is_refused`.

**Cost.** A folder that was written in shares keeps the hidden marker. All shares must name the base by the same URL, and a bucket
must support create-only writes, as it must for outputs.
