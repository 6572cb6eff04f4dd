# A deque lost its bound, and a defaultdict its default

**Harm:** wrong answer. **Status:** fixed. **Found by:** reading the types of values, for a program that kept its last five opinions.

**How it showed.** A value of type `deque[str]` that was given `deque(maxlen=5)` grew without bound from the next superstep on. A `defaultdict[int, float]` whose default was infinity had the default 0.

**Cause.** Between calls only the items are kept, and the annotation says how to rebuild the container.

**Fix.** Keeping such a container is an error, which advises a bare `deque` or `defaultdict`. Those are pickled, and keep both.

That refusal has since given way to [keeping the object itself](../kept-objects.md).

**Test.** `test_a_value_keeps_its_bound_or_its_default` and `test_fields_without_types_keep_their_classes_and_their_ids`.

**Cost.** The factory of a program's own `defaultdict` is called once whenever that is kept.
