# A slice in a value was cut from its array

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A value kept `weights` and `bias = weights[3:]`. After the first superstep, a change of one no longer showed in the other.

**Cause.** NumPy pickles each array with its own copy of the items.

**Fix.** Where arrays of one object share memory, the object is pickled again with those as views of one buffer. A second tester found that a row and a column then took their whole table along. So arrays that do not cover the memory between their ends stay copies, and no longer share the items where they meet. The same tester found that pandas' lazy copies then changed together, so an object with a frame or a Series in it is not joined at all.

**Test.** `test_a_slice_within_a_value_follows_its_array`.

**Cost.** An object with several arrays has their addresses sorted each time that it is kept.
