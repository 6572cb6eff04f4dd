# One unreadable file in the store holds a job up without end

**Harm:** a job that hangs. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** All processes were restarted, and every read of one file of the saved graph failed with an input/output error, as on a bad sector. The first reader was evicted as "alone" unable to reach the job's files.
The next reader then waited for minutes, although the input was there. A file of the newest checkpoint did the same, although the store had the one before.

**Cause.** Such an error counted as an outage, however long it lasted and whatever else the store gave. Only a wrong checksum or a missing file made a job turn to the input or to an older checkpoint.

**Fix.** A saved file that opens, but whose content a member has failed to read for six failure timeouts, counts as corrupt. That part of the graph is built again.
For a checkpoint it is only a complaint, which is judged like any other: if the leader can read the file, the member is left out and the checkpoint stays.

**Test.** `audit/aimed/test_bad_sectors.py` has the graph, checkpoints that nobody can read, and one that only one machine cannot. `a_file_is_corrupt_only_once_its_disk_has_failed_again_after_a_long_time` has errors that pass.

**Cost.** A checkpoint that nobody can read took 130 s to give up, since the leader tries it for a minute after each of two complaints. The first complainer is left out, although it is sound.
