# One unreadable file in the store holds a job up without end

**Harm:** a job that hangs. **Status:** open. **Found by:** a tester of the core.

**How it showed.** All processes were restarted, and every read of one file of the saved graph failed with an input/output error, as on a bad sector. The first reader was evicted as "alone" unable to reach the job's files.
The next reader then waited for minutes, although the input was there. A file of the newest checkpoint did the same, although the store had the one before.

**Cause.** Such an error counts as an outage, however long it lasts and whatever else the store gives. Only a wrong checksum or a missing file makes a job turn to the input or to an older checkpoint.

**Test.** `test_p81_a_graph_file_on_a_bad_sector_is_built_again` is expected to fail.
