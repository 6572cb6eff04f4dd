# The Python package

The figures are from a release build on 16 cores of a machine that was busy with other work, with files in memory.

## It drives the command

An extension module would have meant a second build of the engine, and the tests already took 11.5 of their 15 minutes
on two cores. So the package is plain Python that starts `lockstep`, and the wheel holds that binary. We did not build
the other way. The price is small: a whole job on one edge takes 0.12 s with 2 workers, and 0.23 s with 16.

Two things were missing from the command, and `LOCKSTEP_DRIVEN=1` gives both:

- **Progress as JSON.** A notebook's cell does not show what a child draws on its terminal. Python now draws one line with
  carriage returns, which needs no widget library. We checked it, and the stop button, by hand against a real Jupyter kernel.
- **The end of standard input is Ctrl-C.** The kernel's parent-death signal would need Python to run code between fork and
  exec, which is unsafe beside Arrow's and Polars's threads. A pipe serves for both Ctrl-C and SIGKILL.
  From the signal to `KeyboardInterrupt`, with 16 workers on 33 million edges stopped, takes 0.07 s.

On a running cluster Python names the job itself, so it can cancel one whose submission has not returned. A cancellation
may overtake the submission and be told that there is no such job, so it is repeated until the submitting command has ended.

## Tables become Parquet files

Workers must be able to read the input again after a failure, so a table has to be stored anyway. Writing 33 million edges:

| | Seconds | MiB |
|---|---|---|
| Arrow's defaults | 1.49 | 112 |
| No dictionaries (chosen) | 0.90 | 123 |
| No dictionaries or compression | 0.46 | 509 |

The last is quickest in memory, but is four times the upload to a bucket. PageRank on those edges takes 0.85 s from files and
2.6 s from a table. The table is written on one thread, which is the first thing to improve.

Python does not choose columns or check ids. The engine already does, with the row and the column, and a second copy of its
rules would drift. The message's temporary path is replaced by the argument's name. One guess remains, whether ids are strings.

Three things needed care: a pandas frame's own Arrow stream includes its index, which could pass for weights; Arrow takes
Python's integers for signed, so ids from 2^63 overflow; and it cannot write Polars's categories without a cast.

## Results stay in files

Streaming a result of 33 million rows raised Python's peak memory from 68 to 129 MiB; reading it whole, to 772 MiB.
A temporary result is removed by a finalizer, and a stream keeps its result alive. Our first version kept only the
finalizer of an input table, not its owner, and so removed every table before its job began.

Buckets are reached through Arrow's file systems. S3 is tested against a real server; `gs://` and `az://` have never been run.
