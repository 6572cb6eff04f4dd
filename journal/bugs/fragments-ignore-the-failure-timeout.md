# Transfers of fragments ignored the failure timeout

**Harm:** late protection of checkpoints. **Status:** fixed. **Found by:** a tester of wide clusters.

**How it showed.** On links with long queues, 70 to 80 connections timed out, and protecting a checkpoint took 45 s instead of 24, whatever `--failure-timeout` said.

**Cause.** A worker gave a connection a fixed 2 s, and a silent target a fixed 5 s. Restores shared the first limit.

**Fix.** A target may be silent for the failure timeout, and at least for 5 s. Connecting may take two fifths of that.

**Test.** `a_transfer_waits_for_a_silent_target_for_as_long_as_the_failure_timeout`.

**Cost.** With a long failure timeout, a target that is cut off holds a transfer up for longer.
