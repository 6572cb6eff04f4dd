# Some expressions compiled and then did something other than Python does

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** `any([...])` stopped early, `response or default` failed on None, a product wrapped before it became a float, and an
empty `range` was true. A review found more: a range equalled a tuple, `-1 << 200` was cut short, NaNs in tuples never tied, `min` passed
over a None, a user's variable could clash with one of the compiler's, a set of ids was looped over in another order, and an uncompiled run
failed for a request that a later one had replaced.

**Cause.** Each was a case that the translation took for a commoner one.

**Fix.** A list is evaluated whole. `and` and `or` become statements that use our own truth. A masked expression is one operation, which
wraps only if no operand is a float. A range has a type of its own, which only loops accept. The compiler's variables have names that no
source can spell. Two NaNs that meet in tuples fail the job, as Python's answer depends on their identity. Writing `or` with `:=` was tried,
but numba loses the value of such an expression.

**Test.** `test_the_corners_of_the_language_mean_what_they_do_in_python`, `test_what_would_differ_from_python_fails`,
`test_a_list_is_built_whole_and_a_set_is_looped_over_in_one_order`, `test_a_request_that_is_replaced_need_not_be_for_a_vertex`, and
`test_a_random_function_means_what_it_does_in_python`, which compares generated functions with CPython.

**Cost.** The same source compiles to other bytes than before, so a job that was submitted by an earlier version is not recognised as the
same.
