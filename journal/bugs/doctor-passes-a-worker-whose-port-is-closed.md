# The doctor passes a worker that nobody can dial

**Harm:** a cluster that cannot protect its checkpoints is called healthy. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The worker whose name sorts last advertised a port that refused connections. The doctor said that all is well. In a job with such a worker, no checkpoint was protected on the peers in 15 s. With a name that sorts first, the doctor found the fault.

**Cause.** A checkup tries only the executors' links, and only one end dials each of those. Fragments of checkpoints go over other connections, which any worker dials to any other. See `crates/control/src/job/health/checkup/mod.rs`.

**Fix.** Each member of a checkup also connects to the advertised address of each of its neighbours.

**Test.** `test_the_doctor_finds_a_worker_that_nobody_can_dial`.

**Cost.** Two short connections for each link of a checkup.
