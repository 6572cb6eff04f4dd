# A claim or a pipe that a stranger had planted above an output crashed or stalled every coordinator

**Harm:** security. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** The claim named a forged log, on which each coordinator panicked in turn. A named pipe as `_SUCCESS` held up the whole
queue.

**Cause.** The other cluster's log was applied to a ledger, and planted files were read whatever their kind and size.

**Fix.** Claims, markers and other clusters' logs are read with `Store::peek`, which takes only regular files and a bounded number of bytes.
Of such a log only ids, keys and ends are decoded, within a deadline, and the fuzzer of the log covers that decoder. The folders of claims
are listed without descending, and nothing is deleted beside a folder above the output.

**Test.** `a_claim_that_names_a_forged_log_stands_and_harms_no_coordinator`, `pipes_that_a_stranger_has_left_above_an_output_hold_up_no_job`
and `a_peek_neither_waits_for_a_pipe_nor_reads_a_device`.

**Cost.** A stale claim on a folder above the output is passed over, and stays until a job asks for that folder.
