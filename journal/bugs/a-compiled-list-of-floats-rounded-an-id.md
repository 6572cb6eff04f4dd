# A compiled list of floats rounded an id

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A message of `list[float]` held `[cost, vertex.id]`. With ids above 2^53, the compiled receiver did not recognise its neighbour, while the interpreted one did.

**Cause.** Compiled code keeps such a list as floats, and converted each integer.

**Fix.** The job fails, with the line, where the conversion would change the number.

**Test.** `test_a_compiled_list_of_floats_rounds_no_integer`.

**Cost.** Only a list that may hold integers is checked.
