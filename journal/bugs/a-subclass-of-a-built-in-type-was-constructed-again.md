# A subclass of a built-in type was constructed again

**Harm:** a wrong answer, or a needless failure. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A subclass of `Counter` whose constructor takes an owner arrived with its counts as the owner. One of `float` or `defaultdict` failed the job. A second tester found the same of NumPy's arrays and of exceptions. A class with a private name in `__slots__` was refused.

**Cause.** Python pickles such an object as a call of its class with the built-in type's arguments, and for some types without its attributes. cloudpickle does not know the names that Python gives to private slots.

**Fix.** Unless the class says how it is pickled, the built-in type makes and fills the object, and its attributes are then put back, past any descriptor that would convert them again. Slots are recognised by their descriptors.

**Test.** `test_a_subclass_of_a_built_in_type_is_not_constructed_again` has twelve types, as messages and as constants. `test_a_dictionarys_factory_and_attributes_and_a_private_slot_are_kept` and `test_subclasses_of_arrays_and_exceptions_arrive_as_they_were_sent` have the rest.

**Cost.** Each object of a class of the user's takes one more cached lookup when it is kept.
