# A deposed leader confirmed the cancellation of a job that ran on

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** A cancelled job was retried under a new leader. The old one answered a cancellation over HTTP with 200, and the retry then published its output.

**Cause.** A job's end was told without proof of leadership, although a retry can give the id to another job.

**Fix.** Whatever is said of a stopped job by its id alone waits for that proof, as does the answer to a resubmission. Without proof the command's `status` is marked as in doubt, and HTTP gives 503.

**Test.** `a_deposed_leader_confirms_nothing_of_an_id_that_may_have_been_retried`.

**Cost.** While the store is down, HTTP shows such a job only by its key.
