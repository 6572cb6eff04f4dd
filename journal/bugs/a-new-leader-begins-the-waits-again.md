# Each new leader began the wait for a checkpoint again

**Harm:** a job that stands still without end. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A job had lost three of its four workers for good. If no leader served for as long as the job's work had taken, it never went on. The wait for workers of its own build did the same.

**Cause.** The log had the stake, but only the leader knew how much of it had been waited.

**Fix.** The waits for holders, for a build and for an unreadable file in the store are logged as they grow, and the next leader carries them on. The wait for a build had a clock of its own, and now goes by the one rule in `durability/wait.rs`.

**Test.** The tests of `machines/waits.rs`.

**Cost.** A wait of hours takes a few dozen entries. A change of leader can still add a failure timeout, or a fifth of that leader's time.
