# A string id was in no set of strings

**Harm:** wrong answer. **Status:** fixed for the strings that a program holds, and open for those that a call makes or reads. **Found by:** a review of [an earlier fix](a-string-ids-number-passed-for-its-text.md).

**How it showed.** On a graph of string ids, `vertex.id in {"a", "b"}` was never true, and the job was done. So it was with a dictionary, an intersection of sets, and `edge.target == "a"`.

**Cause.** A program sees a number for each string, since no worker has all the strings. A set compares hashes, so the number had no occasion to refuse.

**Fix.** The interpreter collects the strings in the program's code, constants and parameters, and the engine looks them up beside those of the options. A vertex that one of them names is given to the program as that string,
and so has its hash. It is no number, so that no second form of it can reach a set. Any other id equals none of those strings, which is right. [The journal](../interpreter.md#string-ids-that-a-program-names) has the other options.

**What is open.** A string that a call makes, as by `split` or a format, or that it reads from a file, was not looked up. Comparing `vertex.id` with it is an error, and so is `vertex.id in names` for a variable that has a set or a dictionary of such strings.
Any other search among them still finds nothing, such as one for an edge's target, by `get`, or in a set that has no name.
Make the set outside the function, or pass it as a parameter.

**Test.** `test_named_ids.py`. `test_a_string_id_is_found_among_strings_that_a_call_has_made` is expected to fail.

**Cost.** A program that computes with the numbers of string ids fails, with the remedy, if it happens to hold a vertex's string. Each interpreter walks the program's constants a few times more at the start. That was not measured.
