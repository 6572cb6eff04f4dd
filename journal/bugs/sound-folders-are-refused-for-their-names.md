# Sound folders are refused for the names of their files and partitions

**Harm:** inputs that the last release read rightly are refused. **Status:** fixed. **Found by:** a tester of the fixes to the readers of inputs.

**How it showed.** These three were refused:

- A dataset that is partitioned by `flight_year`, `trip_month` or `trip_type`, if the job uses weights or the files have no header.
- A folder that Dask 2023.12 wrote with fastparquet, after a filter had emptied one partition.
- `export.csv` beside `export (1).csv`, which held different pairs of UUIDs and so had one size.

**Cause.** All are in `crates/formats/src/listing/checks`. In `partitions.rs`, a word such as `trip` overrides every word that only divides rows. `parts.rs` holds that Dask writes a file for each partition, but fastparquet writes none for an empty one. `mixtures.rs` compares the sizes of two files, and none of their bytes.

**Fix.** The last known word of a key decides, and a word of travel counts only beside `time`. A gap among Dask's parts is a loss only if the footer names PyArrow; otherwise the job reads the folder and reports the gap. A copy must also have the start and the end of its original.

**Test.** `test_a_gap_among_dasks_parts_is_a_loss_only_if_pyarrow_wrote_them` and `a_file_managers_copy_is_refused_beside_its_original`.

**Cost.** A few short reads for each suspect. The rule for keys lost weights, and [has been withdrawn](some-names-of-vertices-and-weights-go-unnoticed.md).
