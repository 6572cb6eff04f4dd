# Three gaps in the memory limit

**Harm:** time and memory. **Status:** open, with no test yet. **Found by:** a tester who ran jobs at their advised limits.

| How it shows | What is known |
|---|---|
| A Python job whose call has a very large list fails after a loss, with workers of 1,250 MiB, instead of pausing | The watchdog blames a call that comes within its margin of the limit, although the call has reserved that memory. `is_suspect` in `executor/code/guard` should probably leave libraries out. That was not tried, since four calls that filled up to 376 of 385 MiB on one worker did not bring the case about |
| `triangles` on a star with hashed ids peaks at 204 to 236 MiB under its advised 197 | `923f5424` peaks at 209. The cause was not traced |
| From 20 MiB, a weighted Parquet file needs up to three advices | `923f5424` needs two. It was seen with a development build, and the cause was not traced |

A combiner's collections are also not reserved during a checkpoint if the program's values may grow.
