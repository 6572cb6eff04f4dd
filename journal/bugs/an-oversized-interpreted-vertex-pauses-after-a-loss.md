# An interpreted vertex that is too large pauses its job after a loss

**Open.** It costs time, and no answer. It has no test.

An interpreted program needs all of one vertex's messages in memory. If they do not fit, the job fails with advice that works. A tester who first killed a worker saw the job pause instead, in three of three runs.
The likely cause is that any lack of memory after a loss is taken for the loss's doing, although more workers cannot help one vertex.

The same tester once read a peak of 70 MiB or more for a compiled program under `--memory 70MiB`. Three similar runs stayed below that, and it was not traced.
