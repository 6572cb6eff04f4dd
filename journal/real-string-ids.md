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
| Keep the gathered strings from one attempt to the next | A recovery's load would have them beside it, and might not fit where the first load did. Gathering costs far less than one interpreted superstep |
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

The cost has not been measured yet.
