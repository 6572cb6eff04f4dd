# `token` printed the live token from a copy of the store

**Harm:** a command uses a store that all others refuse. **Status:** fixed. **Found by:** a review of the code.

**How it showed.** `lockstep token --store COPY` printed the token of the live cluster.

**Cause.** It read the secret without checking the store's identity.

**Fix.** It makes the same check as every other command.

**Test.** `test_a_copy_of_the_store_gives_no_token`.

**Cost.** One more read.
