# A change in place to a value's array was lost

**Harm:** wrong answer. **Status:** fixed. **Found by:** a newcomer's programs.

**How it showed.** `vertex.value[0] += 1` changed nothing. The compiler refused it, and the interpreter then ran it in silence.

**Cause.** Each reading of an `Array` copies it, while a list or a dataclass is the vertex's own.

**Fix.** A reading that begins an assigned item gives the vertex's own arrays. In the interpreter so does one that begins a call whose result is dropped, such as `vertex.value.sort()`.
An assignment to an item of a response, of properties or of an aggregator is refused with its line, also where the interpreter could run it.

**A first fix that failed.** `0c10e99a` let every reading and assignment share the arrays. The manual of `923f5424` promises a copy, so that changed the answers of valid programs without an error:
after `old = vertex.value; vertex.value += step`, the difference of the two was zero. No check can tell `own = vertex.value; own *= 2` that means the value from the same lines that mean a copy, so the copy stays.
The compiler had refused an assigned item, so giving that a meaning changes no program.

**A change that nothing reads.** If the program's function changes a named copy and never reads it, the lines can only have meant the value. That program is refused.

**Test.** `test_an_assignment_to_an_item_of_a_value_changes_the_value`, `test_a_method_changes_a_values_array_in_place`, `test_a_change_to_a_copy_that_nothing_reads_is_refused` and `test_reading_or_assigning_a_value_copies_its_arrays`, whose program gives the same answer on `923f5424`.

**Cost.** A change to a copy that is read afterwards, or that was passed to a function, must still be assigned back.
