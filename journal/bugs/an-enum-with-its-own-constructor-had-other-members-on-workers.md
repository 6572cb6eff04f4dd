# An enum with its own constructor had other members on workers

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A member of a `(str, Enum)` whose `__new__` gives it a label and a code was equal to its label in the script, and not on workers.

**Cause.** cloudpickle makes the members anew from their values alone, before the class has its own `__new__`.

**Fix.** The pickle holds each member's content beside its value, and the member is made from both without the user's code. The first fix set the members' attributes last, and a second tester then found a dictionary whose keys, members with a dataclass's hash, had all become one. They are now set before the rest of the class is loaded.

**Test.** `test_the_workers_give_what_the_script_itself_does` has enums of a string, a tuple and a dataclass.

**Cost.** There is none.
