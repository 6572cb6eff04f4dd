# A compiled `key=` with a loop of its own read that loop's item

**Harm:** wrong answer. **Status:** fixed before any release had it. **Found by:** a comparison of 25 statements with the interpreter.

**How it showed.** `min(xs, key=lambda y: sum(y * z for z in ys) % 5)` chose another item when it was compiled.

**Cause.** A key is written into the loop of its `min`, `max` or `sorted`, with its parameter renamed to that loop's hidden item. All such loops had one name for their item, so the inner `sum` overwrote it.

**Fix.** The name now has the place of the call in it. That costs nothing.

**Test.** `test_a_key_may_have_loops_of_its_own`.
