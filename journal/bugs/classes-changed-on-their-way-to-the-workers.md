# Classes and enums changed on their way to the workers

**Harm:** wrong answer, and a needless failure. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** A registry that `__init_subclass__` fills had each class twice, and `__subclasses__()` had none. An enum's members lost their attributes and aliases.

**Cause.** cloudpickle makes each class anew, which runs its hooks again. It makes an enum of its canonical names and values.

**Fix.** The hooks of a class or a metaclass are set only when all has been loaded. Subclasses travel, in their order, if the program names `__subclasses__`. An enum is made of all its names, and its members get their attributes afterwards.

**Test.** `test_the_workers_give_what_the_script_itself_does`.

**Cost.** None was measured.
