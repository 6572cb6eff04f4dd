# After the store was restored, the reports of a lost attempt counted in a new one of the same number

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A job lost a member and finished its second attempt while its store went back to a copy from the first. The new leader logged a second attempt of its own on the two survivors, took their old reports for that attempt's, and committed two thirds of the vertices with `_SUCCESS`.

**Cause.** Reports and links were tied to an attempt by its number alone, and a log that has lost its tail gives out the same numbers again.

**Fix.** Each directive names the log's last entry, and a new leader names its predecessors with the lengths of their logs. A worker obeys only a leader whose log has all that it has been told. Otherwise it asks the store, kills its executor, and joins as a new incarnation, which has a seat in no attempt. Links also carry the leader that logged their attempt, so the executor of a worker that is still frozen cannot join the new one. A running leader checks, beside each append, that the entry before it is still there.

**Test.** `the_work_of_an_attempt_that_the_log_has_lost_counts_in_no_other_of_its_number`, `a_call_from_another_attempt_of_the_same_number_is_not_answered`, `a_leader_confirms_nothing_once_its_store_has_gone_back`, and `a_worker_that_has_slept_through_many_terms_of_one_log_keeps_its_executor`. The simulator deals restores in `a_job_has_the_whole_answer_although_its_store_is_put_back_to_an_earlier_copy`.

**Cost.** The protocol changes. Each append has one more read beside it. After a restore, a job resumes from the restored store's checkpoint, and not from a newer one on its members.
