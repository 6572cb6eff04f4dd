# Time in the queue counts as work that is at stake

**Harm:** lost time. **Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A program raised after a tenth of a second of work, and got a second attempt because it had been queued for a minute.

**Cause.** `seconds.load` includes `seconds.queued`, and `Diagnosis::deserves_second_try` takes it for work. So do `Blame::has_waited` and `placement::stake`, which decide how long a job waits.

**Fix.** All of them now ask `Seconds::loading` or `Seconds::work`, which leave the queue out.

**Test.** `time_in_the_queue_is_no_work_that_would_earn_a_second_try`, and on real processes `test_p101_a_program_that_soon_raises_gets_no_second_attempt`.

**Cost.** None.
