# A large file that is rewritten with its size and time before the job loads it is read

**Harm:** wrong answer. **Status:** open. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** Beyond 16 MiB or 256 files on a disk, only the first 64 KiB of up to 256 files are compared before the commit. None are if the coordinator lacks the input's disk. Buckets are not affected.

**Cause.** Nobody has read the submitted bytes, so the new ones are just another valid graph.

**Fix.** None. Hashing all would make `submit` read the whole input on one machine. The change time would show it, but it also moves with `chmod` and differs between copies on several machines, so it would fail sound jobs. A resubmission does compare it.

**Test.** `a_large_file_that_is_rewritten_with_its_size_time_and_start_has_changed`, which is expected to fail.

**Cost.** None.
