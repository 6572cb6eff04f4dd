# A worker took checkpoint files that it could not read for absent

**Harm:** starting over. **Status:** fixed. **Found by:** a tester of checkpoints.

**How it showed.** A job went back to superstep 0 with a whole checkpoint on its disks. That took three seconds of read errors, a worker started before its predecessor had ended or its scratch disk was mounted, a moved store, or a job that was held after `store adopt`.

**Cause.** Nearly every error counted as damage and deleted the file. The scan looked once, and gave a locked directory up after 2 s. A directory was named by the URL as it was typed. The leader released the files of every job that was not open.

**Fix.** Only a wrong checksum or length, or a missing file, is a loss. Any other file is reported as unreadable and read again, and the scan goes on until it has read everything. A worker waits for a listed disk, and looks under every URL of its store. A held job keeps its files.

**Test.** `a_file_that_cannot_be_read_for_a_while_is_neither_counted_on_nor_deleted`, `a_worker_takes_its_files_over_however_late_its_predecessor_ends`, `a_worker_finds_its_files_by_a_former_url_of_its_store` and `a_held_job_keeps_the_checkpoints_on_its_workers`. No test mounts a scratch disk late.

**Cost.** A worker with a file that never becomes readable at start-up stays for all of its notice while a job is open.
