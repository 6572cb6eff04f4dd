# A header in a file of its own is ignored, and the parts beside it are read against it

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** A folder had `header.csv` with only `year,source,target`, and parts without a header. The job took the year for the source, and was done without a warning.
Under `target,source` every edge was reversed, and under `source,target,timestamp` the times became weights. A table of labels under `value,id` was swapped too.
Dask writes such a folder with `header_first_partition_only=True`, if a filter has emptied the first partition. The release `eff07101` refused all of these, and a single row below the header still has them refused.

**Cause.** Since [a part without rows agrees with any](part-without-rows-or-weights-failed-its-folder.md), `heads_an_empty_table` in `crates/formats/src/text/top` passed over such a file. That is safe only if the other files name their own columns.

**Fix.** If a table has a part without a header, every header is checked against that part, with or without rows below it. So all must name the columns in their positional order.
The two files may go to different workers, so the listing looks for such a part, and records it in the table's schema. What Dask and `split` write under `source,target` is still read.

**Test.** `parts_are_not_read_against_the_header_beside_them`, `a_part_without_names_is_compared_with_every_header_of_its_table` and `a_part_that_the_listing_has_not_seen_is_held_to_the_others`.

**Cost.** The listing reads the first 8 KiB of each text file, 32 at a time. Beyond 256 files, it reads two of each write's numbered parts.
