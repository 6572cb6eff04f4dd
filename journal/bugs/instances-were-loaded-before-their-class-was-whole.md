# Instances were loaded before their class was whole

**Harm:** a wrong answer, or a refusal of an ordinary program. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A method of a frozen dataclass asked `self in WALLS`, and on workers the answer was always false. A `NamedTuple` whose method named `ORIGIN = Point(0, 0)` could not be unpickled.

**Cause.** cloudpickle makes an empty class, loads all its attributes, and only then sets them. A method's globals are loaded with it, so the set was filled while its members were hashed by their addresses.

**Fix.** The attributes that it takes to load an instance and to hash it are pickled first, and each is set as soon as it is loaded. That missed an inherited hash, and keys that lead to each other, as a second tester showed. So each set and dictionary whose keys have a hash of the user's is also filled again at the end.

**Test.** `test_the_workers_give_what_the_script_itself_does` has a dataclass, one with slots and a named tuple.

**Cost.** There is none.
