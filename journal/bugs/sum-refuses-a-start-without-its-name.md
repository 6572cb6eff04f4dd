# `sum(items, 0.5)` did not compile

**Harm:** a sound program is refused. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** Only `sum(items, start=0.5)` compiled.

**Cause.** Reductions were found by their keywords.

**Fix.** A second argument is taken as `start`.

**Test.** A case in `test_functions.py`.

**Cost.** None.
