# Closing one connection sent later jobs to local processes

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** After an inner `with connect`, `lockstep.wcc` ran locally, although the outer connection was still open.

**Cause.** Closing a connection always made a new local cluster the default.

**Fix.** The default is the newest connection that is still open.

**Test.** `test_closing_a_connection_goes_back_to_the_one_before_it`.

**Cost.** None.
