# A Python client that was suspended for days lost its result

**Harm:** lost data. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** The retention deleted a result without `output=` while its client was stopped.

**Cause.** A folder was judged only by the age of its files, and a silent client looks like a dead one.

**Fix.** The retention leaves every whole result. It still removes tables and unfinished results.

**Test.** `old_strays_go_unless_they_are_in_use_or_are_results_or_are_not_ours`, in which the store's clock advances. The tester played the days by changing the times of the result's files. A result rightly takes such files for replaced, so that reproduction needs the times put back before the client wakes.

**Cost.** The result of a client that was killed stays until an operator deletes it.
