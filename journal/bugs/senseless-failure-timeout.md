# A failure timeout of 100 ms or less was accepted, and then no job ended

**Harm:** hang. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** With `--failure-timeout 50ms` sound executors were killed as silent, again and again. A timeout of billions of years made the coordinator panic.

**Cause.** Executors report every 100 ms whatever the timeout is, and the option took any time above zero.

**Fix.** A timeout below 500 ms or above 24 hours is wrong usage.

**Test.** Two cases of `wrong_usage_exits_with_2_and_names_the_mistake`.

**Cost.** Timeouts outside that range are refused.
