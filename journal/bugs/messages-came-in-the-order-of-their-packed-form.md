# Messages and minima followed another order than Python's

**Harm:** wrong answer, and a needless failure. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** Members of an `IntEnum` arrived in the order of their names. `Min` of a record with its own `__lt__` always gave its identity. `combiner=min` failed for a class that had only `__lt__`.

**Cause.** The engine sorted the packed form. `Min` began with the greatest tuple, whatever the class's order, and looked for a NaN by `>=`.

**Fix.** Objects go through `sorted` after the engine's sort. `Min` and `Max` of objects begin with their first item, and use only the comparison that Python's do.

**Test.** `test_the_engine_keeps_a_programs_objects_through_a_loss` and `test_min_and_max_need_only_less_than_and_still_refuse_a_nan`.

**Cost.** `Min` and `Max` of a class with its own order are `None` until they are given something.
