# Readers of an expired job stalled the leader

**Harm:** the probes fail, and workers drop their connections. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** 150 readers asked over HTTP for a forgotten job of 300 entries. None got an answer, and `/healthz` gave 503.

**Cause.** Each request read all of the job's entries for itself, each on a thread of its own.

**Fix.** The leader reads one forgotten job at a time, for all who wait for it, and keeps the last 32.

**Test.** `many_readers_of_an_expired_job_cost_no_more_reads_than_one`.

**Cost.** Requests for different expired jobs take turns.
