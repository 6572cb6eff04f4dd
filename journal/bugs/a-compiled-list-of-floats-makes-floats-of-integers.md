# A compiled list of floats makes floats of its integers

**Harm:** a wrong answer, in a rare program. **Status:** open. **Found by:** a tester of Python programs.

**How it showed.** A message of `list[float]` held `[vertex.id, 0.5]`. The receiver multiplied the id by a constant of 63 bits. Compiled, the product was rounded, and interpreted it was exact.

**Cause.** Compiled code keeps such a list as floats. [It fails where that changes a number](a-compiled-list-of-floats-rounded-an-id.md), but the number that arrives is a float, as in a `NamedTuple`'s field of that type.

**Fix.** There is none yet. Interpreting every program that puts an integer into such a list would make ordinary ones, such as those with `[0] * 4`, many times slower. The other way is to convert a list of numbers in the interpreter too.

**Test.** `test_an_integer_in_a_compiled_list_of_floats_computes_as_an_integer` is expected to fail.

**Cost.** It is unknown.
