# A change to a function's attribute, an iterator or a NetworkX graph went unnoticed

**Harm:** wrong answer. **Status:** fixed for these three, and [a documented limit](../../docs/programs.md#what-is-interpreted) for other packages' objects. **Found by:** eleven programs that each changed something outside the call.

**How it showed.** An interpreted program numbered its vertices by `next(numbers)` of a global iterator, by `count.calls += 1`, or by the size of a graph that it added to. The job was done, and each worker had given out the same numbers.

**Cause.** The interpreter compares hashes of what a program reaches. It hashed a copy of a function's attributes, and only the identity of an object whose class is not the user's.

**Fix.** It hashes the attributes themselves, an iterator's pickle, and a graph's nodes and edges. Other packages' objects may keep caches that change as they are read, so they are still not compared.

**Test.** `test_a_change_to_what_is_outside_the_call_is_an_error`.

**Cost.** A large global graph is hashed as a large dictionary is. That was not measured.
