# The debug log showed the password in an endpoint's URL

**Harm:** leak. **Status:** fixed. **Found by:** a tester of the guards.

**How it showed.** With `LOCKSTEP_LOG=debug`, the library for HTTP logged the endpoint's scheme and login apart, where masking did not find them.

**Cause.** The filter let every library's debug lines through.

**Fix.** The libraries for HTTP and buckets never log below `info`.

**Test.** `credentials_in_a_url_reach_no_log`, which now runs at `trace`.

**Cost.** Their debug lines cannot be had.
