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

## The engine's side: a few shapes, and a call for each vertex

The engine's types are fixed when it is compiled, and a library's when it is loaded. One engine for each size of value, size of
message, combiner and use of weights would take minutes to build. So the declarations became a value that a program may give at
run time, and there are four shapes (`crates/native/src/shapes.rs`), which cost 22 CPU seconds of a dev build. `min` and `max` of
all three kinds of number share one, as the least of keys that sort like the numbers.

Compute times with 16 workers of one thread on 16 cores, while the machine's other cores were busy:

| Job | Built in | Python | Ratio |
|---|---|---|---|
| `pagerank`, `web24`, medians of 7 alternating runs | 0.93 s (0.85 to 1.37) | 1.10 s (1.01 to 1.16) | 1.18 |
| The same with 100 iterations, one run | 4.40 s | 5.56 s | 1.26 |
| `sssp`, `road24`, medians of 3 | 0.26 s | 0.39 s | 1.5 |
| `wcc`, `web24`, 2 runs | 0.39 and 0.42 s | 1.65 and 1.77 s | 4 |

`wcc.py` is a simpler algorithm than the built-in, and sends 3.7 times the messages. `sssp.py` sends the same messages, and pays
calls for `along_edge` and `is_superseded` on each edge. PageRank in the general shape, with a call of the combiner for each edge and
messages of two words, takes 3.5 s, which is why the usual combiners are compiled in. A program with a record as its value is in
that shape whatever its combiner.

A call costs about 7 ns a vertex more than the built-in's loop, which does not shrink with the edges: on `web18` with one worker,
where all is in cache and nothing is sent, the ratio is 1.34. A call for 64 vertices would save part of that. It needs a second
vertex loop in the engine, and was not built.

What `perf` found on the way:

- Asking "does it use weights?" at each edge kept the edge's term from being inlined, and made the edge loop 1.6 times as dear. It is
  now asked once for a run of rows.
- The messages were moved with one 32-byte load straight after four 8-byte stores. That stall was 58% of the vertex loop.
- The first frame held all that any callback might need. What few programs need now lies behind one null pointer. With that and a
  shorter formula in `pagerank.py`, the ratio of CPU time over 100 iterations went from 1.30 to 1.23.
- A small rewrite of `Messages::combined` made the compiler stop inlining three *built-in* programs, and no test can see that.
  `nm -C target/release/lockstep | grep 'Program>::compute'` lists those that are not inlined.

Wrong guesses: that branches on the out-degree were mispredicted (a version without them was no faster), and that numba's code was
the slow part (the same function in C was no faster).
