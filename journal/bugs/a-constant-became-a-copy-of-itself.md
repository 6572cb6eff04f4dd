# A constant was no longer itself in the next superstep

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** A value was set to the module's object `SICK`, and a superstep later was neither `is` nor `==` that. An object of a class from the user's package could not be sent at all.

**Cause.** An object without a known type was pickled by value, and its class by a name that workers could not import.

**Fix.** The program's classes, functions and objects are numbered when it is shipped, and a call's pickle has their numbers. A string, a number or a container counts too if it follows an `is`. A program that applies `is` to a value of floats, arrays or records of numbers is refused, since that is always a copy.

**Test.** `test_the_engine_keeps_a_programs_objects_through_a_loss`, `test_a_constant_that_is_tested_for_identity_stays_itself` and `test_a_copy_is_not_tested_for_identity`.

**Cost.** A call that changes such an object in a later superstep now changes the constant, which is an error.
