# A header in a file of its own is ignored, and the parts beside it are read against it

**Harm:** a wrong answer. **Status:** open. **Found by:** a tester of the connectors.

**How it showed.** A folder had `header.csv` with only `year,source,target`, and parts without a header. The job took the year for the source, and was done without a warning.
Under `target,source` every edge was reversed, and under `source,target,timestamp` the times became weights. A table of labels under `value,id` was swapped too.
Dask writes such a folder with `header_first_partition_only=True`, if a filter has emptied the first partition. The release `eff07101` refused all of these, and a single row below the header still has them refused.

**Cause.** Since [a part without rows agrees with any](part-without-rows-or-weights-failed-its-folder.md), `heads_an_empty_table` in `crates/formats/src/text/top.rs` passed over such a file. That is safe only if the other files name their own columns.

**Fix.** Where the table's first file with rows has no names, a header without rows is checked like any other.

One case remains, which `eff07101` has too. Each file is compared only with the first that has rows. If that has the header `source,target`, then a part without names agrees with it, and so does the header `target,source` that was meant for that part.
The two may go to different workers, so only the listing could compare them, by opening every file of every table of text before the job starts. To refuse each part without names beside a header would refuse what Dask and `split` write.

**Test.** `parts_are_not_read_against_the_header_beside_them`. `a_part_without_names_is_compared_with_every_header_of_its_table` is expected to fail.

**Cost.** None.
