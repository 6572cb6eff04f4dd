# A job answered for files that its submitter never saw

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester who checked a record of clients' requests.

**How it showed.** The submitter had tonight's edges but no table of vertices. The coordinator then listed all of the input, and the job was done for old edges at the same path.

**Cause.** Any table that the submitter could not list left the whole input to the coordinator.

**Fix.** A path on a disk means the submitter's files, so the job fails if that cannot list them. Only an input that lies wholly in buckets is left to the coordinator. Pinning each table by itself was rejected, since the unseen table could still be an old copy.

**Test.** `an_input_on_a_disk_is_the_submitters_whatever_the_cluster_has_at_its_path`.

**Cost.** A job with input on a disk must be submitted from a machine that can read all of its input.
