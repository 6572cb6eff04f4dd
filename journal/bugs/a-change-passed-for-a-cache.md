# A change to a private attribute or a cached property went unnoticed

**Harm:** wrong answer. **Status:** fixed, but for what a program marks as its cache. **Found by:** a review of [an earlier fix](reading-a-packages-object-failed-the-job.md).

**How it showed.** A call could change a global whose state lay in a private attribute that began as `None` or an empty dictionary, such as the payload of an `email` message. It could also append to a `cached_property` of its own class.
The job was done, though each worker had a copy of its own.

**Cause.** Both were taken for caches, and left out of the hash by which the interpreter notices changes.

**Fix.** Only the packages that are known to fill private caches keep that exemption. A cached property of the user's own class is filled before the first call, if the program names it, and is then hashed like any attribute. In those packages, a private attribute that a property lets the user set, such as an index's name, is state.
The latest 256 containers and arrays that a function under `functools.cache` has returned are hashed too.

**Test.** `test_a_change_within_another_packages_object_is_an_error_that_names_its_line` and `test_a_change_to_what_a_cached_function_has_returned_is_an_error`.

**Cost.** Another package's true cache now fails the job, and the error gives the remedy. That remedy is a function under `functools.cache`, so any other object that such a function returns is not watched, and its dictionary may gain entries.
