# After its file was edited, a Python function could be compiled from another version's source

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** After an edit and `importlib.reload`, the job ran the old code. After an edit without a reload, it ran the new.

**Cause.** The compiler took the text from `linecache`, and never compared it with the function.

**Fix.** The text is used only if Python compiles it to a code object equal to the function's own. The cached text is tried first and then
the file, both whole and a statement at a time as in a notebook, and with pytest's rewritten assertions if the module has those. Otherwise
the function is refused. A helper's arguments are bound by its own code's signature too, and not by that of a function which it wraps.

**Test.** `test_what_is_compiled_is_the_function_and_not_what_its_file_says_or_said`, `test_a_function_of_a_notebook_is_compiled` and
`test_a_lambda_is_told_from_the_others_on_its_line`.

**Cost.** A function that another import hook has rewritten is refused.
