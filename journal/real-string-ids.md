# A program in Python has the real string ids

**Problem.** The engine numbers string ids, and programs computed with those numbers. Two rounds of fixes had dressed the number up: a subclass of `int` that refused to become text, and a subclass of `str` for each id
that the program was found to hold. Testers still got [six kinds of wrong answer](bugs/a-string-id-was-in-no-set-of-strings.md), because Python has more ways to look at an object than a class can guard.

**Decision.** An interpreted program has plain `str` and `bytes`. A compiled one keeps the numbers, and runs on strings only if it provably cannot tell.

## The interpreter

Once an attempt has its plan, every worker sends its runs of strings to all. The engine spells the ids in a request, and looks up those that it needs as numbers: addresses, messages that are one id, and the ids of the output.
Values, other messages and aggregates hold the strings themselves. So nothing walks a datum to rename its ids, and a checkpoint needs no change.

| Option | Why not |
|---|---|
| An opaque id | A set asks it only for its hash, so it would have to refuse all sets |
| Fetch only the strings of a worker's own targets | It cannot serve `send`, and must follow every change of the graph |
| Map the strings into each interpreter | Python would need them uncompressed, at five times the memory for URLs |
| Keep the gathered strings from one attempt to the next | A recovery's load would have them beside it, and might not fit where the first load did. We expect gathering to cost no more than an interpreted superstep |
| A subclass of `str` that refuses to be compared with a number | It is one more imitation. A test that waited for `superstep == id` did hang without it, as it would in plain Python |

## The compiler

It first compiles with a type of ids that has only comparisons and a hash. If that succeeds, the same code serves numbers too, so the usual program is compiled once.
Otherwise it compiles as before, and the file also carries the reason and the pickle. The command chooses, since only it knows the ids of a file or a prepared graph.

We first refused arrays of ids in that pass, which would have sent the example of random walks to the interpreter. They now compile, but such a program has two libraries:
among numbers an item is NumPy's, and the sum of two of its comparisons is a bool.

An id used to start as the number 0, which was the first string. We weighed three starts.

| Start | What goes wrong |
|---|---|
| The first string | `if not parent` is never true, and an unreached vertex gets a real parent |
| The `int` 0 | `max(vertex.value, sender)` raises in Python, and works when compiled |
| The empty string, which we chose | `parent == 0` is never true, as for any string |

Compiled code reads string ids as signed numbers, and the least of those stands for the empty string. That also replaced the word in which an aggregator of ids noted whether it had been given anything.

## Measurements

These are processor seconds of whole jobs, in turn with release 0.3.0, on two workers of one thread. The graph has 100,000 vertices and 600,000 random edges, and the strings are URLs.
The machine had a load of over 200, so differences of a fifth are within the noise. The new side also has the other changes of its release.

| Job | 0.3.0 | Now |
|---|---|---|
| Interpreted PageRank on numbers | 5.2, 6.5, 4.9 | 7.1, 6.3, 6.9 |
| The same on strings | 5.6, 6.7, 6.7 | 6.1, 8.6, 7.1 |
| Interpreted, and sending an id to each neighbour's string | 15.5, 13.1, 16.5 | 15.5, 17.0, 18.0 |
| The compiled example `wcc` on strings | 1.5, 1.2, 1.1 | 1.6, 1.3, 1.1 |
| Compiling that example, with a job of one edge | 2.4, 2.9, 3.0 | 2.9, 3.6, 2.6 |
| The same for a program that takes ids for numbers | 2.4, 2.7, 3.5 | 2.7, 2.6, 2.7 |

In the interpreter's own loop, the best of 150 runs, a call of PageRank takes 1.04 µs against 0.95. That includes the look at the batch's size after each call.
Pickling a small program beside its library takes 4 ms. Gathering the strings was not timed on a large graph or between machines.
