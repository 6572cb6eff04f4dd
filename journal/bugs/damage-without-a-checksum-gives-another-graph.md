# Damage to a file without checksums gives another graph

**Harm:** wrong answer. **Status:** [a documented limit](../../docs/input.md#what-lockstep-cannot-notice). **Found by:** a review of the documented limits.

**How it showed.** One flipped bit turns a digit of plain text into another. Parquet without page checksums and WebGraph are alike.

**Cause.** These formats have no redundancy.

**Fix.** None is possible, since the damaged file is a valid file of another graph. gzip, zstd and Parquet with page checksums are verified.

**Test.** `a_valid_list_of_edges_is_read_whatever_its_writer_meant`.

**Cost.** None.
