# Every start of a coordinator reads an output once for each earlier job in its folder

**Harm:** lost time, which grows with every job. **Status:** fixed. **Found by:** a tester of the store and the outputs.

**How it showed.** Eight jobs of PageRank wrote to one folder in a store on S3, which had been moved before the first of them. The folder was emptied between them. They had the same vertices, so their parts had the same sizes.
Every later start of a coordinator then read the whole output seven times before it served. Before `743444ae` it read none of it.

**Cause.** `find_output` in `crates/node/src/coordinator/relocation.rs` takes checksums for every finished job whose folder has files of the right sizes and other versions. Nothing records that they did not match.

**Fix.** A folder is read at most once, and not at all if it is just as one of its jobs has left it. Comparing it only with its last job [broke another case](an-output-that-was-put-back-is-not-recognised.md).

**Test.** `test_a_coordinators_start_reads_no_part_twice` in `audit/aimed/test_uploaded_parts.py`.

**Cost.** An output that another program has replaced with files of the same sizes is still read once at each start.
