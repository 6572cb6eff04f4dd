# Two outputs on a full disk block each other

**Harm:** two jobs wait where one could end. **Status:** open. **Found by:** a tester of the core.

**How it showed.** Two jobs waited to write on a full disk. Room was made, bit by bit, for one and a half outputs. Both staged parts until the disk was full again, and neither was ever done.

**Likely cause.** A job that waits for room keeps its staged parts. `Blockage` gives up only workers, and only if another job lacks them.

**Test.** `test_one_of_two_jobs_ends_on_a_disk_with_room_for_one_and_a_half_outputs` is expected to fail. It runs only with `--runxfail`.
