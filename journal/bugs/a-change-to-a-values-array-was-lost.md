# A change in place to a value's array was lost

**Harm:** wrong answer. **Status:** fixed. **Found by:** a newcomer's programs.

**How it showed.** `vertex.value[0] += 1` changed nothing, and neither did `own = vertex.value; own *= 2`. The compiler refused the first, and the interpreter then ran it in silence.

**Cause.** Each reading of an `Array` copied it, while a list or a dataclass was the vertex's own.

**Fix.** A call holds its value's arrays, compiled or not, and they are written when it ends. An assignment shares an array of the very type, unless that is a constant.
An assignment to an item of a response, of properties or of an aggregator is refused with its line, also where the interpreter could run it.

**Test.** `test_an_array_that_is_a_value_changes_in_place_as_in_python`, and the seeded `test_programs_of_lists_and_arrays_that_change_in_place`.

**Cost.** A program that relied on the copy, as in `old = vertex.value; vertex.value += step`, now gets Python's answer, and no error. The changelog has the step.
