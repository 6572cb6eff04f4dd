# A result whose first listing had failed gave another job's rows

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** The bucket failed the listing that Python makes as a job returns. Another job later wrote to the emptied folder, and the first result gave its rows.

**Cause.** A result took whatever it first saw for its job's files.

**Fix.** The report has `output_digest`, and a result in a user's folder accepts its first listing only if that has the same digest.

**Test.** `test_a_result_does_not_give_the_rows_of_a_later_job`.

**Cost.** One more listing for each result with `output=`.
