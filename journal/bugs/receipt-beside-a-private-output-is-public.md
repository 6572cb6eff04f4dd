# Other users can read the findings of a private output

**Harm:** a leak of ids and aggregators. **Status:** fixed. **Found by:** a tester of the fixes to the core.

**How it showed.** A job wrote into a folder of mode 700, on a disk without extended attributes. Its receipt lay beside that folder with mode 644, and named a skipped seed and the final aggregators.

**Cause.** The [fix that added the findings](receipt-lacks-the-jobs-findings.md) to a receipt relied on the output's folder to guard them. On such a disk the receipt lies outside it.

**Fix.** That file is created with mode 600.

**Test.** `a_receipt_beside_an_output_is_closed_to_other_users`.

**Cost.** A cluster that is restored under another user cannot read the receipt until it is given that file too.
