# Some needs for memory and scratch space are not foreseen

**Harm:** memory, or refusals in a row. **Status:** open. **Found by:** the review that listed the known bugs, and a tester of the engine.

**How it showed, and the causes.**

- The rows of `--each-source` stay on the heap until the end, and take a worker beyond `--memory`. They would have to spill.
- String ids are sorted before the graph is surveyed. A refusal there knows only what has been taken so far, and advises a quarter more.
- A prepared graph does not record how unevenly its in-edges fall. The scratch space advised for a program that lists them can be too low.
- Nothing counts a user's binary, the arrays in a loop of a Python program, or checkpoint files that went to memory before the executor grew.
  The pages of [a copied development binary](code-pages-pass-the-memory-limit.md) can pass a very small limit too.

**Test.** The first three have tests that are expected to fail, in `known_issues` of `crates/lockstep/tests/end_to_end/programs/memory.rs`. The last has none.
