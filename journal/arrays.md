# Arrays, collections and random numbers in compiled programs

## The problem

A Python record held eight numbers, so ALS stopped at rank 2 and 64 features took 64 jobs. There were no lists or sets, and a random walk needed a hash of its own.

## How the engine holds long records

The engine is compiled for each type of value and message, at seconds of build each. ALS of rank 16 has values of 16 words and messages of 272.

| Option | Verdict |
|---|---|
| More sizes in place, such as 32, 128 and 512 words | Nine more copies of the engine, and up to four times the memory and traffic in padding |
| A `Vec` for each record | The edge loop clones a message for each edge, which would be an allocation and a copy |
| **An `Arc` that is copied on write** | One copy of the engine. A clone is an increment, the combiner reads the shared words, and a record that is still zero or the identity owns nothing |

Programs whose records all fit in eight words keep their shapes. Rust programs have `Array<T, N>` in place, since they compile their own engine.

## How compiled code holds arrays

| Option | Verdict |
|---|---|
| As values, in LLVM's vectors | `b = a; a += 1` would differ from NumPy, and every operation would be unrolled |
| All in an arena that is freed after the call | It means what NumPy means, but a loop over a hub's messages would allocate for each |
| Results on the stack, and in the arena only if they may get a second name | An ordinary loop allocates nothing. But which arrays are shared was guessed from the syntax, and a wrong guess sent writes to a copy. It could also overflow the stack. `eff07101` has it |
| **Counted references to blocks from `malloc`** | It is what Python does, so nothing is guessed, and a loop holds only the arrays that still have a name. numba already places the counts, and `references.py` stands in for its runtime |

## NumPy's numbers

An item of an array looks like a number of Python's, but it wraps, divides by zero, and compares to give a bool for which `+` is "or".

| Option | Verdict |
|---|---|
| A flag that says that the program has one, and refusals wherever that could matter | Only constants set it. Setting it for arrays too would have refused ordinary programs. `eff07101` has it |
| Types of their own, and a refusal where they meet Python's in a variable | It refuses `total = 0.0` before `total += a[i]` |
| **Types of their own, and a tagged union where they meet** | Each operation is written for single kinds, and `unions.cases` picks one when the program runs. The same union holds an array whose dtype depends on the data, and the `sum` of no arrays |

## The types in a collection

`seen = set()` does not say what it holds. Holding tagged numbers would make every item "int or float", which `range` and `send` refuse. So each place
that makes a collection collects the types that are put into it, and the program is compiled again until they are settled. That is two passes, and one
more for each collection that is filled from another. Programs without collections take one, as before.

## Random numbers

A call's stream is SplitMix64 from a hash of the seed, the id and the superstep, so no state is saved. Compiled Python calls the Rust code, and a test holds the uncompiled run to the same numbers.

## HyperBall

`harmonic` uses Ertl's estimator. The classic one switches to linear counting for small sets and can fall when an element is added, which would subtract from a centrality.
Counters are compiled for 64, 256 and 1,024 registers, and smaller numbers use the next size.

## Measured

`bench/features --scale 22 --no-verify`: a crawl of a million pages, on 16 workers of one thread. Seconds, as medians of 3 runs at `b015eb9`. The command's time includes compiling.

| Program | Compute | Write | Whole command |
|---|--:|--:|--:|
| `harmonic` | 0.64 | 0.06 | 1.03 |
| `random_walks.py` | 1.16 | 0.12 | 2.93 |
| `average_features.py` | 1.35 | 0.40 | 3.61 |

ALS is the slowest: 10 sweeps over 5 million ratings took 133 s of processor time on a busy machine, or 1.3 µs a message. The largest share is copying, since
`along_edge` copies all 272 words to the stack and back to scale 16 of them. Sending only the factors, without a combiner, took 155 s.

Counting references has a cost. These are the whole job's seconds, for 500,000 random edges on one thread of a busy machine, with a development
build of the engine. The two compilers took turns.

| Program | On the stack | Counted |
|---|--:|--:|
| `als.py`, 2 sweeps | 2.09, 2.72, 2.28 | 2.41, 2.23, 2.64 |
| `average_features.py`, 20 hops | 2.43, 1.41, 1.51 | 2.13, 1.76, 1.70 |
| Four operations on vectors of two floats for each edge, 31 supersteps | 0.62, 0.56, 0.48 | 0.84, 0.82, 0.71 |

The last spends about 0.25 s on loading, so its computing takes nearly twice as long.

## Checked

`test_functions.py` compares each function with Python's on each kind of argument. `test_generated.py 0 800` ran 800 generated programs on 40 inputs
each. In 31,749 cases every number and its kind agreed, and in 238 both raised. In 13 the compiled code failed because two NaNs met in tuples.
