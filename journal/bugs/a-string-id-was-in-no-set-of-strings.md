# A string id was in no set of strings

**Harm:** wrong answer. **Status:** fixed. **Found by:** a review of [an earlier fix](a-string-ids-number-passed-for-its-text.md), and then testers of the interpreter and of daily use.

**How it showed.** On a graph of string ids, `vertex.id in {"a", "b"}` was never true, and the job was done. After a first fix, that was still so for strings that a call made or read, for a dictionary's `keys()`,
and for all binary ids. `if not parent` was true for the first id, `json.dumps` wrote numbers that named other vertices, and a bare `Sum(Counter)` reported `#0`.

**Cause.** An interpreted program saw a subclass of `int` for each string, since no worker had all the strings. A set compares hashes, so the number had no occasion to refuse.
The first fix looked up the strings that the program held, and no search of a program finds them all.

**Fix.** Every worker of an interpreted job gathers all the strings, and the program has plain `str` or `bytes`. [The journal](../real-string-ids.md) has the design.

**Test.** `test_interpreted_ids.py`, and the oracle's cases of strings and bytes. `test_an_attempt_that_only_writes_has_the_strings` and `test_workers_that_come_and_go_all_have_the_strings` cover recoveries.

**Cost.** Each worker holds all strings, and a job fails before its first superstep if they do not fit. A program that computed with the numbers fails, or gets what Python gives for a string. The journal has the times.
