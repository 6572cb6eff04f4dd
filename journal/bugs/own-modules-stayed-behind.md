# A user's own module stayed behind, or was refused for what it did not use

**Harm:** wrong answer, and needless failures. **Status:** fixed. **Found by:** a tester of programs in Python.

**How it showed.** A module that a function imported in its body did not travel, and a worker ran any old copy that it had. A module with a lock, a connection or a cycle of imports was refused. A submodule that only a generator named was not imported.

**Cause.** Only the objects that a function referred to were pickled, and a module was made of all its variables at once.

**Fix.** [The submitter's program now travels whole](../shipping-python.md). Own modules are imported at submission and become real modules on the workers, which import no other module that is not installed.

**Test.** `test_the_workers_give_what_the_script_itself_does`, `test_a_worker_imports_no_old_copy_of_an_own_module` and `test_what_cannot_travel_is_named_when_it_is_used`.

**Cost.** A module whose name a call computes must be installed, or be named in an `import` too. A function that calls `globals()` is refused, since it would miss the variables that it does not name.
