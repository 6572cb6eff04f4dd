# Jobs that were submitted by a former URL do not follow the store's next move

**Harm:** a confirmed job never ends. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A store was moved, and then moved back, which needs no alias. The jobs that were submitted from then on did not follow the next move. Their outputs stayed under the former URL, and a Python job paused because its table had vanished.

**Cause.** The fix for [later jobs](later-jobs-are-moved-with-the-store.md) records when the store left each URL, and kept that record although the store had returned. No release had this bug.

**Fix.** A coordinator deletes the record for the URL by which it serves the store. The next move or adoption records it anew.

**Test.** `test_a_job_that_was_submitted_by_a_former_url_moves_with_its_store`.

**Cost.** A coordinator reads the identity once more at its start, and writes it after a return.
