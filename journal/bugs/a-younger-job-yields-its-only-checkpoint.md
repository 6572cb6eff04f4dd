# A paused job gave its workers up to an older one although they alone had its checkpoint

**Harm:** starting over. **Status:** open.

**How it showed.** Found during the fixes, in one of 140,000 runs of the simulator (`--trace 1500043197`). Two jobs need the same two workers, one of which storage refuses
for a while. The younger has computed all its supersteps and has a checkpoint on the peers, but none in the store. It is paused, gives the workers up to the older job, and later starts over.

**Cause.** Of two paused jobs, the younger yields if the older could resume with its workers, which ends their executors. Unlike the other reasons to yield, this one
holds even if the store lacks the newest checkpoint.

**Fix.** [In part](a-job-yields-its-checkpoint-to-one-that-has-none-to-lose.md), which covers that run. The younger job still loses its checkpoint if the older has one to lose too, or if it has not got
further after 24 failure timeouts. Never to yield then would leave both jobs paused until another worker joins, and break the guarantee that the older one gets those workers.
Keeping both needs a way for a paused job's survivors to save all that they hold to the store, copies included, before they are given up.

**Test.** `a_younger_paused_job_keeps_the_workers_that_alone_have_its_checkpoint` is expected to fail. A fix that saves the checkpoint first would have to assert that instead.

**Cost.** None.
