# A worker on a full link gave up the connection that the leader had just gone over to

**Harm:** a rollback without a fault. **Status:** fixed. **Found by:** a developer, in a run on 128 machines.

**How it showed.** The machines had links of 500 kbit/s with queues of 1 s, which the job's messages and uploads filled, and the default failure timeout. In two runs of two, a sound worker was lost with "its connection closed, and it did not connect again", and the job rolled back.

**Cause.** A round trip took over a second, so workers took their connections to the leader for stalled, and dialled replacements. A worker closed a replacement that had no answer within two fifths of the failure timeout, and dialled a second. But the leader hangs up on the older connection when a newer one greets it, so the worker then had none until a further handshake was over. A replacement that was closed during its handshake even greeted the leader afterwards.

**Fix.** The first replacement stays open beside the second, and only an answer on a later connection ends one. A connection that is closed before it is made sends nothing. The same run then had no rollback in four tries of four, on a busy machine.

The second rule alone did not help in two runs. With it, a longer wait of the leader for the next connection still lost a worker in one run of two, so that was dropped.

**Test.** `connections::a_replacement_connection_that_is_answered_late_costs_no_attempt` among the tests of `control`, and `a_connection_that_is_closed_before_it_is_made_sends_no_greeting` in `node`.

**Cost.** A worker may have three connections to a coordinator for a moment, instead of two.
