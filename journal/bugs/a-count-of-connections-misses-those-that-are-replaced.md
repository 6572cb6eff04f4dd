# A test's count of connections missed those that were being replaced

**Harm:** a test that failed now and then. **Status:** fixed. **Found by:** a developer, in a run of the whole suite under load.

**How it showed.** `no_worker_has_more_connections_than_four_times_the_root_of_their_number` found 8 connections at one of 100 workers, where it demands from 10 to 40. The load average was about 200, and the workers were replacing stalled connections.

**Cause.** The test reads the kernel's table of sockets once, and then looks for each worker's descriptors in it. A connection that is made in between is in no table, and the one that it replaces has no descriptor.

**Fix.** The test was wrong, and is replaced. Every count must still be within the upper bound, and a worker whose count is too low is counted again until it has enough.

**Test.** The same test.

**Cost.** None.
