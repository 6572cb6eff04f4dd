# A sound folder of Dask's is refused for a gap

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the fixes to input.

**How it showed.** Dask with fastparquet wrote no file for a partition that a filter had emptied, and the folder was refused. No release had this.

**Cause.** The check assumed that every engine of Dask writes empty parts.

**Fix.** A gap is a loss only if the footer names PyArrow. Otherwise the job reads the folder and reports the gap.

**Test.** `test_a_gap_among_dasks_parts_is_a_loss_only_if_pyarrow_wrote_them`.

**Cost.** None.
