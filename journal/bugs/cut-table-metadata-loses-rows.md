# A Delta or Iceberg table with cut metadata lost rows in silence

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** An Iceberg manifest that was cut between two Avro blocks, or a Delta commit of zero bytes, gave a graph without some
files' edges.

**Cause.** The libraries take both for valid, and Lockstep trusted their lists of files.

**Fix.** Each manifest's length is compared with the manifest list, and that list's count of files with the snapshot's summary. An empty
commit on a disk is refused.

**Test.** `test_an_iceberg_manifest_that_is_cut_between_blocks_is_refused` and `test_a_delta_commit_without_its_bytes_is_refused`.

**Cost.** One request for each manifest.
