# Interpreting what cannot be compiled

## The problem

Of nine textbook programs, one ran at `923f5424`. The others met 21 refusals, and widening the compiler case by case had cost 38 bugs.
So compiling became an optimisation, and real Python on the workers became the definition.

All figures here are from a host of 32 cores whose load was between 240 and 660, with the tests' optimised profile. Processor times and counts can be trusted, and wall times are upper bounds.

## Two ways of calling Python

The prototype is in `a58f0ddb`, under `bench/calling-python`. Both ways drive the interpreter's own loop over PageRank's calls. The figures are thousands of calls a second, in three runs in turn.

| Threads | Calls in a request | libpython in the executor | A process for each thread |
|--:|--:|--:|--:|
| 1 | 1 | 10, 29, 14 | 36, 28, 11 |
| 1 | 256 | 150, 183, 45 | 91, 167, 78 |
| 4 | 256 | 187, 162, 107 | 139, 136, 123 |

Batches gain a factor of about five in either way, and with them the pipe costs nothing that these runs could show. They could not show the scaling either, since the whole
prototype got little more than one core. But an embedded Python has one lock, so it cannot pass one core, and NumPy does not load into subinterpreters.
It also needs a shared libpython, which not every Python has, and a crash in a package takes the executor's own state along. We kept processes.

## What it costs

`examples/pagerank.py` takes 3.9 µs of processor time for a call with one message, and 4.2 µs with 16, of which the protocol is the smaller part. So the limit is the function itself.
`bench/interpreter --scale 16` has a million edges and 20 updates:

| Workers × threads | Million messages a second, two runs | Processor seconds of each Python, of which 0.5 is its start | Pythons that could run at once |
|---|--:|--:|--:|
| 1 × 1 | 2.96, 2.58 | 7.0 | 1.0 |
| 4 × 1 | 3.79, 3.21 | 2.4 to 2.9 | 2.7 |
| 1 × 4 | 3.03, 3.70 | 2.5 to 2.8 | 2.4 |

The work divides evenly among workers and among threads. That host did not give four cores, so the scaling was measured on an idle AMD EPYC of 32 virtual cores, from the installed wheel.
These are three runs of `bench/interpreter --scale 18`:

| Workers × threads | 1 × 1 | 2 × 1 | 4 × 1 | 8 × 1 | 16 × 1 | 1 × 8 |
|---|--:|--:|--:|--:|--:|--:|
| Million messages a second | 2.6 to 3.1 | 4.2 to 4.9 | 7.6 to 9.0 | 14.3 to 15.1 | 26.0 to 27.1 | 15.2 to 16.0 |

Sixteen workers are 8.6 to 10 times as fast as one, and each core still passes 1.6 million. Eight threads gain hardly more than eight workers, so the network is not what is lost. The rest was not traced.

## Decisions

- **The format is `marshal`, version 2.** Python reads and writes a whole batch in one call of C, and the engine reads that subset in a hundred lines. So the engine sorts messages, saves values and writes the output without Python.
  Pickles would have needed Python for all three.
- **The engine calls a batch twice,** first to gather the arguments and then to act. The loop over vertices and everything behind it stay as they are, and a constant removes the second pass from other programs.
- **A shared word names the vertex.** Python notes in it which call of the batch it has come to, so a timeout, a crash, an exception and a slow call all name their vertex.
- **Only the engine's own combiners run on the way.** A request for each edge would cost tens of microseconds. `along_edge` runs at the sender for the same reason.
- **What a program uses is read from the names in its bytecode.** That can declare too much: `list.remove` counts as a change of the graph, which costs the renumbering.
- **A changed constant is found by hashing,** in at most a thirty-second of the time, and once more before the output is written. A library's objects are hashed [without their known caches](bugs/a-change-passed-for-a-cache.md).
- **`messages` is a list,** because most textbook programs test or index it. A compiled program still gets a stream, so a use that always follows a pass makes `auto` interpret.
- **The aggregators' history is in no checkpoint.** Every member notes it, and the last ones join theirs. That leaves the checkpoint's header alone, and loses old values only if all workers are replaced.

## Keeping compiled programs

The key is a hash of the pickled program, its source lines and the compiler's files. A program that uses another installed package than NumPy is not kept, since only that package's name would be hashed.
Building `examples/pagerank.py` took 6.5 s of processor time, and 0.77 to 0.80 s from the cache, of which half is importing NumPy. That is 0.12 of the time.
The package now imports its client, and so pyarrow, on first use.
On the idle machine, a whole `lockstep run examples/pagerank.py` of two edges took 1.36 to 1.41 s at first, and 0.34 to 0.45 s in twelve later runs. The built-in PageRank took 0.16 s.

## What ten more programs met

Triangles, Luby's independent set, bipartite matching, semi-clustering, a layer of a neural network, paths that carry their vertices, colouring, all-pairs hops, a histogram of degrees and speaker-listener labels
were written without the list of what compiles. Seven needed no change. `combiner=min` refused a tuple with a list in it, which is fixed. An aggregator of a bare `Counter` was reported as hexadecimal, and is now a map.
A value of a bare `dict` was refused, since the output had no type for it.

Another ten were written from the README's example alone, and are in `python/tests/test_first_programs.py`. Seven of them needed no change, two guessed at `vertex.neighbours`, which now exists, and one had to say what its value's `dict` holds.

A third ten were written from the README's example too, but with bare `dict`, `list` and `set` or no annotations, and four of them for string ids. **None ran at first try.** Seven were refused for their annotations.
The others compared an id with a string, held a `numpy.finfo`, and guessed at `master.halt()`. Nine now run unchanged. The tenth reads a letter of its id, and gets an error that says why it cannot.

## Values without a type

Such a value is kept as its pickle, behind its JSON, which the output has in a column of Parquet's type JSON. The JSON is cut at each string id, so the engine spells those like any others.
It is made anew by every call that touches the value. That was not measured, and an annotation avoids it.

We did not infer a type from the first values, because all workers need one schema before any has seen the last value. A column of pickles would have served only Python, and would have had numbers for string ids.
JSON's keys are strings, which would turn `{1: 0.5}` into `{"1": 0.5}`, so such a dictionary is written as its pairs.

## String ids that a program names

`vertex.id in {"a", "b"}` [found nothing](bugs/a-string-id-was-in-no-set-of-strings.md). These options were weighed, and only the last was built. [Real strings](real-string-ids.md) have since replaced it.

| Option | Why not |
|---|---|
| Refuse in the id's `__hash__`, by reading the caller's bytecode | An intersection of sets uses stored hashes, and `"a" in ids` calls nothing of the id |
| Replace the program's sets by ones that refuse ids | It misses those that a call builds from a list |
| Give every worker all strings while they are few | A program would pass its tests, and go wrong on the large graph |
| Give a named vertex's number the hash of its string | A plain copy of the number, as from NumPy, would then be missed in a set of ids |
| Give a named vertex as its string, which refuses to be a number | It misses only the strings that a call makes or reads |

## Compiled lists

A record with a list is its fixed words, the list's length and its items, in one block that clones share. The library reads that in place, and hands over a whole new one.
So the interface gained one callback, and libraries of version 6 still run. An older worker cannot parse a manifest with a list, and refuses it.

A call copies a value's list into its arena at the first use, and out at its end. Arrays beside a list are held in the same way.
Holding every array made a program with four floats and little else to do 6 to 22% slower, and [changed old programs' answers](bugs/a-change-to-a-values-array-was-lost.md), so a value without a list is still copied.

`bench/lists --scale 19`, with four threads on the idle machine, in one run:

| Program | Messages | Rust | Compiled | Interpreted |
|---|--:|--:|--:|--:|
| `routes`, whose values and messages are paths | 8.1 million | 1.20 s | 1.33 s | 14.9 s |
| `linkers`, which appends each sender to its value | 8.3 million | 0.133 s | 0.187 s | 1.55 s |

The copying is the limit: a call that only appends to a long list takes time for all of it, where Rust's does not.

## Decisions that Python and Rust both made

The command now spells a bucket's URL for the package. Three repeats stay. `tables.py` still picks the kind of ids, because it also answers for binary ids and for edges without rows, which the command leaves to an option.
`in_python` only respells advice, and decides nothing. `compile/host.py` names the fields of `abi.rs`, since compiling must not need the command, and `test_abi.py` compares the two.

## Wrong guesses

- cloudpickle names each class by a random number, so one source was a new job each time. It also drops a function's file name, and copies `dataclasses.MISSING` and the state of a random generator. The last gave all workers the same numbers. Our pickler overrides all four.
- A union took the first alternative that fitted, so a list could arrive as a set.
- A flood of lists did not fit in 200 MiB. We blamed the waiting messages, and cut their share of the free memory from three quarters to one. It still did not fit, since one hub's 17,448 messages take 70 MB as objects.
  The smaller share stays, because such a call can use only what the messages leave, but its gain was not measured.

## What is left

A program is still interpreted if it joins or slices lists, combines messages that have one, or lists the edges of a graph that it declares undirected.
