# Keeping a program's own objects

## The problem

Between calls, a value or a message was kept as the numbers and strings that its annotation names, and a new object was made of those. Testers found a wrong answer for nearly every way in which
an object can differ from its annotation: a subclass, a dtype, an attribute that is no field, a shared part, an order of its own. Earlier fixes had added a refusal for each case that was found.
`run_uncompiled` shared the conversions, so comparing the engine with it showed nothing.

## The rule

A program gives what a serial loop over real objects gives, or fails. That loop, `python/tests/oracle.py`, copies whatever is sent, aggregated or answered, and shares no code with the package.
The exception is a number, an `Array`, or a `NamedTuple` of those, which is converted as compiled code converts it.

Any other datum is packed as its columns and then its pickle. The engine shows the columns or sorts by them, and Python reads only the pickle, so the engine needed no change.
The program's constants are pickled as numbers, which the shipment assigns.

## What was weighed

- **Checking that an object is exactly of its annotated class, and pickling only the others.** A check of classes misses shared parts, as in `[[0]] * 2`, so there is no such shortcut.
- **Interpreting a `NamedTuple` with defaults.** A prototype did. That would have made the most natural search ten times slower, so compiled code stores the defaults in superstep 0.
- **`persistent_id` for all constants.** It calls Python for every object of a datum, where `reducer_override` is called only for instances of classes. It is used only by a program that tests for a string, a number or a container by `is`.

## Wrong guesses

- The prototype numbered every object of the user's classes that the shipment held. That included a `Fold`'s identity, so a merge that added in place changed the identity, and a count of 3 came out as 51.
- It kept one first value for all vertices in the engine. A value that equals that is stored without bytes, so with a factory that tosses a coin, a vertex would have taken another worker's toss when it moved.
- It started a `Sum` of records from their defaults, which are no identity.
- It constructed every first value at once, which fails a class that refuses zeros even if the call assigns a value first.
- Sums of arrays had been made of Python's integers and converted back. Without the conversion, they arrived with `dtype=object`.

## The cost

These are processor seconds of whole jobs with one thread, in three turns on a very busy machine. Both sides ran the binary of 0.3.0. The graph is `web?scale=15`, and `web?scale=18` for compiled programs.

| Program | 0.3.0 | Now | Ratio of medians |
|---|---|---|--:|
| Compiled PageRank | 1.21, 1.27, 1.19 | 1.23, 1.24, 1.23 | 1.0 |
| The same in a record with defaults | 0.95, 1.27, 1.21 | 1.38, 1.22, 1.14 | 1.0 |
| Interpreted PageRank of floats | 1.56, 1.58, 1.41 | 1.56, 1.61, 1.63 | 1.0 |
| A dataclass value, and summed floats | 2.33, 3.25, 2.58 | 5.27, 5.19, 4.13 | 2.0 |
| A dataclass value and dataclass messages | 5.90, 4.83, 4.65 | 7.87, 6.74, 7.14 | 1.5 |
| Pairs as messages | 2.42, 2.39, 2.16 | 6.18, 5.57, 4.66 | 2.3 |
| Sets of 20 ids as values and messages | 10.93, 9.48, 11.17 | 12.61, 13.54, 15.56 | 1.2 |
