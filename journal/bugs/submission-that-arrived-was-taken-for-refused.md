# A submission that had arrived was taken for a refused one

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** The bucket denied one look while the submitter waited for its answer. `submit` blamed the credentials, and Python deleted the tables of a job that existed.

**Cause.** Python told a refusal from an unknown outcome by the words of the message, and only one of the client's ways to fail had those words.

**Fix.** Once a change has been sent, the client outlasts a passing denial, and any failure is `Error::Unconfirmed`. The command gives its driver a code with each error, and Python reads no message.

**Test.** `a_submitter_that_is_denied_the_store_after_its_request_says_that_the_job_may_exist`.

**Cost.** A denial that lasts is reported 15 s later.
