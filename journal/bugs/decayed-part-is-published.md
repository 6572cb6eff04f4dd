# A part that a disk damaged without changing its size or time was published

**Harm:** lost data. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** One digit of a staged part changed while the leader was paused before the commit. The job was done, and `wait` exited with 0.

**Cause.** A part was read only if its version differed from the one that its writer had seen.

**Fix.** On a disk, the leader reads every part once it is in the output, and compares it with its writer's checksum. Buckets check their objects themselves, and a prepared graph has checksums of its own.

**Test.** `a_part_that_decays_on_a_disk_and_keeps_its_version_is_written_again`.

**Cost.** The leader [reads the whole output once](../output-settlement.md#reading-the-parts-back). Damage after that reading is not noticed.
