# In an adopted copy, a job that is done by its receipt is called out of date

**Harm:** a sound submission fails. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A job with its input in the store was open in a backup, and the original finished it. In the adopted copy it became done, but the same submission said that its input had changed.

**Cause.** The receipt has the fingerprint of the files under the URL of the original. `JobRecord::input_files` prefers that to the one which the relocation has logged.

**Fix.** A job's record keeps the fingerprints that its input had before each relocation. A receipt with one of those stands for the present files.

**Test.** `test_a_job_that_is_done_by_its_receipt_in_a_copy_can_be_submitted_again`.

**Cost.** None.
