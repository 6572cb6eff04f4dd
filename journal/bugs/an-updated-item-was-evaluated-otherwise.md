# Compiled code updated an item otherwise than Python does

**Harm:** wrong answer, and a needless failure. **Status:** fixed. **Found by:** testers of compiled programs.

**How it showed.** `vertex.value[0] += restart(vertex)` changed the new value that `restart` had assigned, where Python changes the old one. `vertex.value[min(messages)] += 1` failed for a second pass over the messages.

**Cause.** The item was a view of the executor's words, which an assignment overwrites. The index was evaluated to read the item, and again to assign it.

**Fix.** A statement that calls what assigns the value while it changes an item of that value makes the program interpreted. An index with a call in it is evaluated once.

**Test.** `test_an_item_stays_that_of_the_value_that_has_been_replaced_meanwhile` and `test_the_index_of_an_updated_item_is_evaluated_once`.

**Cost.** None for other programs.
