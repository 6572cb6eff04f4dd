# A slow machine stayed with one partition, and held every superstep up

**Harm:** time. **Status:** fixed. **Found by:** `a_machine_whose_link_is_slow_is_named_and_left_behind`, which failed in about one run of ten on a busy host.

**How it showed.** A machine's share was cut to the least, and it then stayed for the job's 290 remaining supersteps, of 0.3 s each. The log said that its slowness had risen by less than the noise.

**Cause.** A machine left only if it measured slower than its share assumed, which shows that the smaller share has not helped. But with one partition it holds more than its slowness calls for, and is late although the measure was right.
So it left only if the first measure happened to be too low. This needs no noise: in the scripted model, a link at a thirtieth of the usual speed stayed, and made the job 1.9 times as slow.

**Fix.** A member with one partition leaves if it is still late, and if that pays.

**Test.** `a_machine_that_holds_the_supersteps_up_with_one_partition_goes_although_it_is_no_slower_than_it_was`. The end-to-end test is unchanged.

**Cost.** None.
