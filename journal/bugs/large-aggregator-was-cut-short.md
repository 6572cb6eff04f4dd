# A large aggregator was cut short in the result

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of users' programs.

**How it showed.** A sum of 64 x 64 floats came back as the text of its first four.

**Cause.** A report held 64 KiB of aggregators, and a Python program may have 100 KiB. What did not fit was replaced by its description, or
by null.

**Fix.** It holds 256 KiB. Only a Rust program or long string ids can exceed that, and then the longest aggregators are replaced by a
sentence that says so.

**Test.** `test_the_largest_aggregator_is_reported_whole` and `only_the_longest_aggregators_are_left_out_and_they_say_so`.

**Cost.** A job's end can take that much more of the log.
