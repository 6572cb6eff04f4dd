# A repeated submission passed although its input had changed

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests, and a tester of the clients.

**How it showed.** The nightly script exited with 0 over the answer for other files in three cases: the job was still open, the coordinator lacked the input's disk, or the input could no longer be listed.

**Cause.** Only a done job was compared, only the leader's view counted, and "cannot tell" gave a mere warning.

**Fix.** The leader replies with the job's fingerprint, and `Pin::compare` holds the submitter's own listing against it. The leader's view counts only if the submitter has none. An input passes if it is the same, or if nobody finds any file of it.

**Test.** `no_change_of_a_folder_or_a_list_passes_for_the_input_of_an_open_or_a_done_job`, and `an_input_on_a_disk_is_the_submitters_whatever_the_cluster_has_at_its_path`.

**Cost.** A resubmission fails during an outage of its input, and waits for one read of the log.
