# A job that cannot be paused passes an urgent one

**Harm:** a long wait. **Status:** open. **Found by:** a tester of recovery.

**How it showed.** An urgent job lost its worker twelve times without progress. A lesser job with `--checkpoint-every 0` then took that worker and kept it, so the urgent one was not tried again. The manual says that such a job passes no waiting job. A lesser job with checkpoints gives the worker back.

**Cause.** Since 3867da8d, `must_back_off` in `crates/control/src/job/succession.rs` makes such a job yield. It does not ask whether the job that gets the workers can be paused.

**Test.** `audit/aimed/test_backing_off.py` is expected to fail.
