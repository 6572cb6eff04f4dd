# The retention deleted a result that a Python client still held

**Harm:** lost data. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** It was suspected from the code, and the docs admitted it: a result without `output=` went after the retention, although
it is promised to last until it is closed.

**Cause.** The cluster judges a client's folder by the age of its newest file, and a client never wrote there again.

**Fix.** A thread in the client writes the file `in-use` in each of its folders every hour. The retention spares a folder for at least a day
after any write, and removes that file with the rest.

**Test.** `test_a_result_is_renewed_for_as_long_as_it_is_held`. The machines' test of the retention already shows that one fresh file spares
a folder.

**Cost.** One write an hour for each result that is held. A client that was suspended for longer [still lost its result](suspended-client-lost-its-result.md).
