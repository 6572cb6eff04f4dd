# Many small files are not in the budget

**Harm:** the memory limit is passed, and advice is too low. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** An input had 100,000 files of one edge each. Under `--memory 64MiB` an executor reached over 85 MiB. With string ids, the advised 153 MiB was refused with 211, and that with 265.

**Likely cause.** Every member decodes and keeps the whole listing, at over 500 bytes a file, without asking the budget. The footprints have no term for files or splits.

**Test.** `test_many_small_files_are_read_within_the_memory_limit` is expected to fail. It runs only with `--runxfail`.
