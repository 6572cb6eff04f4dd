# A glob with a slash and a class between braces is held up by a disk that it cannot reach

**Harm:** other promise. **Status:** open. **Found by:** the author of [the fix for plain braces](brace-glob-is-refused-for-an-unrelated-disk.md).

**How it showed.** It was seen only in the test. `/m/{a/x,b/[yz]}/e.tsv` is taken to reach into `/m/usb`. If `/etc/fstab` lists that disk and it is away, `run` refuses the input and a job waits. An escape, `**` or inner braces have the same effect as the class.

**Cause.** Only plain braces are expanded. Any other glob that is cut between braces is taken to reach anywhere, since a wrong guess would leave out a part of the graph.

**Fix.** None has been tried. It would take a parser that agrees with the matcher on all globs. Marking the disk `noauto` avoids the case.

**Test.** `a_glob_with_a_slash_and_a_class_between_braces_reaches_only_where_an_alternative_does` is expected to fail.

**Cost.** None.
