# A sum passed over a class's own `+`

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A `NamedTuple` of a least and a greatest number defined `__add__`. With `combiner=sum` its fields were added, though `sum(messages)` without a combiner used the method.

**Cause.** A sum chose by the built-in type: tuples by field, and sets by union.

**Fix.** A `+` that is written in Python comes first, but for a `Counter`'s. Its identity is unknown, so the total starts from the first item, and such a program is interpreted.

**Test.** `test_a_sum_uses_the_plus_of_a_named_tuple`.

**Cost.** A program whose `+` only adds the fields is no longer compiled. Its warning names the `Fold` that is.
