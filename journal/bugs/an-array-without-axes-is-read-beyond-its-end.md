# An array of the `sum` of no arrays is read beyond its end

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** `vertex.value = numpy.copy(sum(messages))` gave a vertex without messages the value `[0, 9.4e13, 4753]`, and the job was done. `numpy.array` does the same.
Python and release `eff07101` give zeros.

**Cause.** Since `f9b42c4f` that is an array without axes, which has one item. `item_of` lets only a number stand for all items, so it reads the memory behind that one.

**Fix.** The one function that reads items gives such an array's only item for every position.

**Test.** `test_an_array_of_the_sum_of_no_arrays_stands_for_all_items`, and such arrays beside vectors and matrices in `test_functions.py`.

**Cost.** None.
