# Objects that hold each other in sets are refused

**Harm:** a refusal of a rare program, or a wrong answer in a rarer one. **Status:** open. **Found by:** a tester of Python programs.

**How it showed.** Two towns are hashed by their names, and each has the other in a set. The job is refused, since one of them cannot be unpickled. The refusal's advice works: make them in a function under `functools.cache`.

**Cause.** Pickle fills a set before the objects of a cycle have their attributes, so their hash fails. Python's own `pickle` and `deepcopy` fail in the same way. If the class has a default for what it hashes, nothing fails. The program's sets and dictionaries are then filled again, but one within a value or a message, or a `frozenset`, can miss its key.

**Fix.** There is none yet. Sets and dictionaries in a cycle would have to be filled last.

**Test.** `test_objects_with_their_own_hash_may_hold_each_other_in_sets` is expected to fail.

**Cost.** It is unknown.
