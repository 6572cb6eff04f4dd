# An interrupted interpreter finished its partition

**Harm:** a slow recovery. **Status:** fixed. **Found by:** the interpreter's author.

**How it showed.** After a loss, the other workers first computed the rest of their present partitions, which can take an interpreter a minute.

**Cause.** The engine looked for a newer attempt only between partitions.

**Fix.** The interpreted program looks before each request. While it waits for a reply, it also sets a shared word, by which Python ends the batch after its present call.

**Test.** `test_an_attempt_that_is_over_does_not_finish_its_batch`.

**Cost.** Python reads that word after each call. [The journal](../real-string-ids.md#measurements) has the times.
