# A worker passed `--memory` while it wrote long string ids

**Harm:** memory. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. With ids of 225 bytes and `--memory 58MiB`, a worker's peak was 65 MiB. With ids of 1,000 bytes and 64 MiB, it was 81 MiB.

**Cause.** A thread is allowed 8 MiB to encode with. It held a row group with up to 16 MiB of text, and a batch of 16,384 rows with their ids at full length.

**Fix.** A row group ends at 4 MiB of text, and a batch has 1,024 rows. The pages of the code that has computed are returned first.

That fix failed for longer ids: with 16,000 bytes and 72 MiB, the peak was 101 MiB. So a batch now has only as many rows as its partition's longest id fits into 1 MiB.

**Test.** `long_ids_are_written_within_the_memory_limit` and `ids_of_many_kibibytes_are_written_within_the_memory_limit`.

**Cost.** Parquet output with more than 32 bytes of text in a row has up to four times as many row groups. String ids are decoded once more, to find the longest. [Lists of ids](lists-of-ids-are-written-beyond-the-memory-limit.md) took another fix.
