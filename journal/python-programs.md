# Programs in Python

## A compiled function, or vectorised batches

The two ways to keep the interpreter out of the loop. Timed alone: PageRank's vertex step, with both aggregators, over 2^22 vertices
in arrays, on one core. Each is the best of seven, and the range is over two or three such runs on a busy machine.

| The step as | ns a vertex |
|---|---|
| The compiled `examples/pagerank.py`, called once a vertex through the C interface | 6.5 to 9.2 |
| NumPy, in batches of 256 | 38 to 56 |
| NumPy, in batches of 4,096 | 9.2 to 11.4 |
| NumPy, in batches of 65,536 | 12 to 16 |
| NumPy, all at once | 14 to 18 |
| `run_uncompiled` on a ring, delivery included | 13,000 |

So at the right batch size NumPy is not far behind on PageRank, its best case: every vertex is active and there is no loop. Speed alone
would not have decided it. But a batch function turns each branch into a mask, cannot loop over a vertex's messages, pays for a
whole call when few vertices are awake, and needs Python on every worker. We compile.

## numba's types, our operations

Plain `@njit` gives wrong answers in silence. With `id = np.uint64(2**64 - 1)` and numba 0.68:

| Expression | numba gives |
|---|---|
| `id - 1` | -2 |
| `id // 3` | -1 |
| `min(id, 2**63 - 1) if id < 5 else id` | 1.8446744073709552e+19 |
| `math.sqrt(-1.0 * id)` | nan |

Refusing all that mixes an id with an integer would refuse `id % 2`. So the function's syntax is rewritten first. Each operator,
attribute and call becomes an operation of ours that knows its line, and `int` is a type of 128 bits with checked arithmetic, in which
ids and negative numbers both fit. numba is left with inferring types and lowering control flow. That also gives short refusals, as the
operation that refuses writes the message, and failures that need none of numba's runtime.

The 128 bits cost next to nothing where they are not needed. In the first `pagerank.py`, LLVM narrowed them all but for four
instructions in one comparison. The library is 14 kB, and compiling takes 1.3 s with Python's start.

The code goes through numba's ahead-of-time generator, so it is never loaded or tuned for the compiling machine. numba's symbols count
what the process has compiled before; they are made private, and the bytes then repeat across processes, folders and hash seeds.

Wrong guesses:

- `:=` looked the way to evaluate something once within an expression. numba drops the temporary that the expression still needs.
  Loops are now written without it, and a call in the middle of a chain of comparisons is refused.
- numba's named tuples do not unify, so `Pair(0, 1)` and `Pair(0.5, 1)` could not meet in one variable. Records have their own type.

`examples/wcc.py` follows parents by requests. Uncompiled, on paths of 1,000 and 16,000 vertices, it takes 14 and 18 supersteps
with ids in order, and 22 and 27 with ids shuffled.
