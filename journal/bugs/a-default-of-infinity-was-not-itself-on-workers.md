# A default of infinity was not itself on workers

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of Python programs.

**How it showed.** With `distance: float = math.inf` in a dataclass, `state.distance is math.inf` was false on workers, so no vertex was reached.

**Cause.** Pickle loads a float anew for each mention. Only the mention after the `is` was mended.

**Fix.** A float that a function tests by `is` is pickled once, and those of `math` and NumPy by their names.

**Test.** `test_the_workers_give_what_the_script_itself_does` has defaults of `math.inf` and of a NaN.

**Cost.** There is none.
