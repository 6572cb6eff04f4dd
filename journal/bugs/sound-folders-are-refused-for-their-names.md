# Sound folders are refused for the names of their files and partitions

**Harm:** inputs that the last release read rightly are refused. **Status:** open. **Found by:** a tester of the fixes to the readers of inputs.

**How it showed.** These three were refused:

- A dataset that is partitioned by `flight_year`, `trip_month` or `trip_type`, if the job uses weights or the files have no header.
- A folder that Dask 2023.12 wrote with fastparquet, after a filter had emptied one partition.
- `export.csv` beside `export (1).csv`, which held different pairs of UUIDs and so had one size.

**Cause.** All are in `crates/formats/src/listing/checks`. In `partitions.rs`, a word such as `trip` overrides every word that only divides rows. `parts.rs` holds that Dask writes a file for each partition, but fastparquet writes none for an empty one. `mixtures.rs` compares the sizes of two files, and none of their bytes.

**Test.** `test_the_year_month_or_type_of_a_trip_is_not_its_length`, `test_dask_may_write_no_file_for_an_empty_partition` and `test_a_second_download_with_other_rows_is_no_copy` are expected to fail.
