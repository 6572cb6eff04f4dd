# A frozen interpreter hung its job

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the interpreter.

**How it showed.** One of a worker's Python processes was stopped by SIGSTOP. The job stayed in its superstep for ever, although two other workers were sound.

**Cause.** Time in which Python neither sleeps nor computes is not the program's, so it did not count towards `--vertex-timeout`. It counted towards nothing else either, and the executor went on answering.
Loading the program had no limit at all. A stop in the middle of a request or a reply was charged to the program, and so failed the job.

**Fix.** The executor's guard looks at each of its interpreters, whether or not a thread waits for it. It ends the executor if one has been frozen for three failure timeouts, and the job recovers as from any dead executor.
All reading and writing goes through one loop, which tells the guard when Python is held up. A load may take ten minutes, and the worker is then passed over.

**Test.** `test_a_job_goes_on_without_an_interpreter_that_is_stopped`, `a_stopped_process_is_frozen_until_it_sleeps_again` and `no_wait_outlasts_the_order_to_kill`.

**Cost.** The guard reads one more file for each interpreter, forty times a second. A call that waits for a disk for three failure timeouts on end now costs a rollback.
