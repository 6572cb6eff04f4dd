# Four ordinary uses of objects failed an interpreted job

**Harm:** a needless failure, in three cases of no release. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** Reading a `cached_property` of an aggregate and inverting a `Flag` both counted as changing what all vertices share. A program under a decorator with `*args` raised a bare `IndexError`. An `InitVar[float]` without a default got `None`.

**Cause.** Aggregates were compared by their pickles, and not by the hash of content that guards globals, which leaves out what an object remembers of itself. That hash did not know that a `Flag` remembers its complement. Two checks of the source took the second argument's name for granted. A constructor's arguments got a start only if they were fields.

**Fix.** Aggregates use the hash of content. A second tester showed that it passed over a generator's state and a container's attributes, so it now has the first in aggregates and the second everywhere. A decorated program is interpreted. Each argument starts as its annotation says. The first fix evaluated that on the worker, where a second tester's postponed annotations had no globals, so the submitter does it.

**Test.** `test_what_an_object_remembers_of_itself_is_no_change`, `test_a_program_runs_under_a_decorator_that_takes_any_arguments` and `test_a_slice_within_a_value_follows_its_array`.

**Cost.** There is none.
