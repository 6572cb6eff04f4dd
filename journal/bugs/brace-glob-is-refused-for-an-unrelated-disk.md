# A glob with a slash between braces was refused for a disk that it could not reach

**Harm:** other promise. **Status:** fixed. **Found by:** a tester of the fix.

**How it showed.** Found during the fixes. `/etc/fstab` listed `/m/usb`, which was not mounted. A `run` with the input `/m/{a/x,b/y}/*.tsv` failed, because the input "may have files" there.

**Cause.** [The check for an input's missing disks](input-on-a-missing-disk-is-left-out.md) cuts a glob to the depth of a mount point. If the cut fell between braces, it took the glob to reach anywhere under its root.

**Fix.** The braces are then expanded, and each alternative is cut and tested by itself. A comparison with the matcher on random globs also showed that the check
overlooked a deep disk under `{a/**,b}/*.tsv`, so the cut now falls after any name that contains `**`.

**Test.** `a_glob_with_a_slash_between_braces_reaches_only_where_an_alternative_does`.

**Cost.** None. If a class, an escape, `**` or inner braces stand between those braces or before them, the glob [is still taken to reach anywhere](intricate-glob-waits-for-an-unrelated-disk.md), since a wrong guess would leave out a part of the graph.
