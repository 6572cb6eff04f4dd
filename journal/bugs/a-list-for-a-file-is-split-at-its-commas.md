# A list for a program in a file was split at its commas

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of interpreted programs.

**How it showed.** `lockstep.run("towns.py", edges, towns=["Paris, Texas", "Rome"])` gave the program three towns. A parameter without an annotation got a list as one string, and the string `"17"` as a number.

**Cause.** The client spelt each item as an option, the command joined those with commas, and the interpreter split them again. Only the command knows a file's parameters.

**Fix.** `lockstep ask program` says which parameters read their option as a literal, and the client spells those arguments as literals. It checks that the literal gives the value back, and otherwise refuses.
Ids still travel one by one, since the engine must look them up.

**Tests.** `python/tests/test_file_arguments.py`.

**Cost.** A call that passes a collection, or a string that looks like a literal, loads the file once more.
