# A large file that is rewritten with its size and time before the job loads it is read

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** Beyond 16 MiB or 256 files on a disk, only the first 64 KiB of up to 256 files are compared before the commit. None are if the coordinator lacks the input's disk. Buckets are not affected.

**Cause.** Nobody has read the submitted bytes, so the new ones are just another valid graph.

**Fix.** The listing hashes a local input whole, on all cores, up to 1 GiB or 8,192 files. It also keeps each file's change time, inode, time of birth and attributes.
A worker that has read a file compares those. If the same file has a new change time that no new mode, owner or link explains, or if another file has taken its place,
the hash decides. Without a whole hash the job fails. Before the commit only hashes count, since a file that changes after it was read does not change the answer.

Beyond that size, three cases leave no sign short of reading the whole input at the submission: decay, a rewrite together with a `chmod`, and another machine's own copy.
They are [damage to a file without checksums](damage-without-a-checksum-gives-another-graph.md).

**Test.** `a_large_file_that_is_rewritten_with_its_size_time_and_start_has_changed` and `other_content_is_noticed_at_any_size_and_other_attributes_do_no_harm`.

**Cost.** A submission reads up to 1 GiB. A larger input fails its job if it is replaced by an equal copy, or gets a `chown` that changes nothing, before it is loaded.
