# Without credentials for a bucket, `run` and `wait` never ended and did not say what was missing

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With no key in the environment and no metadata service, a job stayed queued with an error about `/latest/api/token`, and `wait` printed nothing.

**Cause.** The failure to reach the metadata service was taken for an outage of the bucket.

**Fix.** Until a client has signed a request, a metadata service that is not there, is silent for 3 s in each of three tries, or knows no role is a refusal that names the credentials. After that it is an outage.

**Test.** `a_machine_without_credentials_is_told_so`.

**Cost.** A process that starts while its machine's metadata service is down is refused, where it used to wait.
