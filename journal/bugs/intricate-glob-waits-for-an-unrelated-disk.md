# A glob with a slash and a class between braces is held up by a disk that it cannot reach

**Harm:** other promise. **Status:** fixed. **Found by:** the author of [the fix for plain braces](brace-glob-is-refused-for-an-unrelated-disk.md).

**How it showed.** It was seen only in the test. `/m/{a/x,b/[yz]}/e.tsv` is taken to reach into `/m/usb`. If `/etc/fstab` lists that disk and it is away, `run` refuses the input and a job waits. An escape, `**` or inner braces have the same effect as the class.

**Cause.** Only plain braces are expanded. Any other glob that is cut between braces is taken to reach anywhere, since a wrong guess would leave out a part of the graph.

**Fix.** The folder's path is fed to the automaton of the very expression that matches files, and the glob reaches the folder unless that dies. No braces are expanded.

**Test.** `a_glob_with_a_slash_and_a_class_between_braces_reaches_only_where_an_alternative_does`.

**Cost.** None.
