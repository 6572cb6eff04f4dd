# A sum passed over a class's own `+`

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** A `NamedTuple` of a least and a greatest number defined `__add__`. With `combiner=sum` its fields were added, though `sum(messages)` without a combiner used the method.

**Cause.** A sum chose by the built-in type: tuples by field, and sets by union.

**Fix.** A `+` that is written in Python comes first, but for a `Counter`'s. Its identity is unknown, so the total starts from the first item, and such a program is interpreted. The first fix started the whole total from that item, and a second tester found a `Counter` of such keys turned into a plain dictionary. Only the parts with their own `+` now do.

**Test.** `test_a_sum_uses_the_plus_of_a_named_tuple` and `test_a_part_with_its_own_plus_leaves_the_rest_of_a_sum_as_declared`.

**Cost.** A program whose `+` only adds the fields is no longer compiled. Its warning names the `Fold` that is.
