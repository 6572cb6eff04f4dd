# A sum mixed keys that shared a set

**Harm:** a wrong answer, in no release. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** Each vertex gave `dict.fromkeys(neighbours, {id})` to a `Sum`. The total had members under keys that they were never given for.

**Cause.** An item is copied by pickling, which keeps one set under several keys. The sum adopted that set and later united others into it in place. The seeded programs of the oracle made a new set for each key.

**Fix.** A sum copies each set and dictionary that it adopts, once for each place that it has. Uniting into a new set each time would also be right, but takes quadratic time.

**Test.** `test_a_sum_keeps_apart_the_keys_that_share_a_set` compares seeded graphs with a serial loop.

**Cost.** An item is copied once more under a key that is new to the total.
