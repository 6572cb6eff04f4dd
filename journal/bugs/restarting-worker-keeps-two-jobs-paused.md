# A worker that keeps restarting leaves two jobs paused for ever

**Harm:** a hang. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Two jobs needed four workers each, and had two left each. A further worker crashed and restarted every 8 s. Both jobs were still paused after four minutes.
Without that worker the older job ran after 22 s, and with a restart every 3 s it ran after 62 s.

**Cause.** `Succession::is_overdue` waits until no worker has arrived for two failure timeouts. The membership disregards a worker that keeps restarting once its wave has lasted a minute,
but any gap over `WAVE_GAP` begins a new wave. So arrivals that are between 5 s and two failure timeouts apart never count as having stopped. By the code, a stuck job then never yields to the queue either.

**Fix.** A wave now ends only with a lull as long as the one that is waited for, so every such wait is over within a minute unless the cluster grows.

**Test.** `a_worker_that_keeps_restarting_does_not_keep_two_jobs_paused`, and on real processes `test_p41_the_younger_of_two_paused_jobs_gives_its_workers_up`.

**Cost.** None.
