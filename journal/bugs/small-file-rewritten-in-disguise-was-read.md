# A small file that was rewritten with its size and time was read

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** A digit changed while the job was queued, and the job was done for a graph that nobody had submitted.

**Cause.** The hash of a small input was compared only when a job was submitted again.

**Fix.** The listing keeps a hash of each file of a small input, and the check before the commit compares it. [Larger inputs came later](large-file-rewritten-in-disguise-is-read.md).

**Test.** `a_small_file_that_is_rewritten_with_its_size_and_time_has_changed`.

**Cost.** Up to 16 MiB more are read at the submission, and again before the commit.
