# A job that had paused in a recovery kept an older job waiting for 24 failure timeouts after it had saved its checkpoint

**Harm:** a long wait. **Status:** fixed. **Found by:** reading the code.

**How it showed.** Found during the fixes. A younger job lost more workers while it recovered, and paused. It salvaged its checkpoint for an older paused job, and then kept its workers for two more minutes.

**Cause.** Until members have resumed, the leader assumes that they may have one superstep more than they had reported. It went on assuming that after they had said what they held, and had saved it.

**Fix.** A job that has salvaged a checkpoint in such an attempt has nothing to lose by yielding, unless its reserves may have more.

**Test.** `a_job_that_has_paused_in_a_recovery_yields_and_keeps_its_checkpoint` (machines).

**Cost.** None.
