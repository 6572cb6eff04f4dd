# An unchanged script was refused as other code

**Harm:** needless failure. **Status:** fixed. **Found by:** testers of repeated jobs.

**How it showed.** A nightly task that was run again under its job's id got "exists, with other code", if its program had a set of strings or a module of its own, or was named by another path.

**Cause.** A job is recognised by the hash of its pickle. That had sets in the order of their hashes, told equal strings apart by their identity, and had paths as they were spelt.

**Fix.** The pickler sorts sets, writes equal strings once, and makes paths absolute.

**Test.** `test_an_unchanged_script_gives_the_same_bytes_in_any_process`.

**Cost.** Pickling calls Python once for each object. Constants with three million entries took 5.0 s of the submitter's processor, against 1.1 s before, in one run each. A list that a script has made from a set is still another program in each process.
