# A slice in a value was cut from its array

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A value kept `weights` and `bias = weights[3:]`. After the first superstep, a change of one no longer showed in the other.

**Cause.** NumPy pickles each array with its own copy of the items.

**Fix.** Where arrays of one object share memory, the object is pickled again with those as views of one buffer.

**Test.** `test_a_slice_within_a_value_follows_its_array`.

**Cost.** An object with several arrays has their addresses sorted each time that it is kept.
