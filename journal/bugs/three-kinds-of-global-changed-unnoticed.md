# A change to a function's attribute, an iterator or a NetworkX graph went unnoticed

**Harm:** wrong answer. **Status:** fixed. **Found by:** eleven programs that each changed something outside the call.

**How it showed.** An interpreted program numbered its vertices by `next(numbers)` of a global iterator, by `count.calls += 1`, or by the size of a graph that it added to. The job was done, and each worker had given out the same numbers.

**Cause.** The interpreter compares hashes of what a program reaches. It hashed a copy of a function's attributes, and only the identity of an object whose class is not the user's.

**Fix.** It hashes the attributes themselves, an iterator's pickle, and a graph's nodes and edges. Other packages' objects, such as a DataFrame, went unnoticed for longer, since they may keep caches that change as they are read.
They are now compared by what they would be pickled as, without random generators, cached properties and private attributes that appear later. So are the plain data of an installed module that the program names. The error has the lines that use the variable.

**Test.** `test_a_change_to_what_is_outside_the_call_is_an_error`, `test_a_change_within_another_packages_object_is_an_error_that_names_its_line` and `test_reading_another_packages_object_changes_nothing`.

**Cost.** A large global graph is hashed as a large dictionary is. That was not measured. A library that fills a cache in an attribute that it already had fails the job, and such an object must be made under `functools.cache`.
