# A nightly pipeline, tried as a new user would

A language model followed the manual on one busy machine at `14e8222`, with a coordinator, three workers and a queue of two jobs. *By hand* means by commands and a short script outside the tests.

| Point | What was seen | How |
|---|---|---|
| `--retry` | Under the id `scheduled__2027-01-08T01:00:00+00:00` a job failed with "no files found", was done once the files had come, and was then left alone | By hand |
| Airflow, cron | Airflow 3.3.2's own retry ranks a night whose links were late, and a second run leaves `_SUCCESS` untouched | `test_airflow.py`, ten runs of ten; `test_pages.py` |
| Submitting without blocking | `submit`, `status`, `wait` and `cancel` worked. A third waiting job raised `QueueFullError`, and `wait_for_room` got in once another was cancelled | By hand |
| Backfill | A job of 64 vertices took 0.6 s on the idle worker while a larger one waited, and that one ran afterwards | By hand |
| Priority | An urgent job was done 0.7 s after it was accepted. The one that it paused resumed with no superstep redone | By hand |
| Time in the queue | `seconds.queued` was 9.1 of a total of 9.6 | By hand |
| Time left | The page read "superstep 7,062 of 1,000,000, about 18 min 30 s left" | By hand in Chromium; `test_page.py`, ten runs of ten |
| Tables | A Delta table with deleted rows, two `--input`s, a list of files and an Arrow dataset gave the right components. `top` and the notebook's view worked | By hand |
| Iceberg, and what is refused | The tests passed | `test_snapshots.py` |
| Spark, NetworkX, spot machines | The pages' examples ran, as did NetworkX's own tests through the backend | `test_spark.py`, `test_networkx.py`, `test_pages.py` |
| Slurm | A batch job whose first nodes are lost is requeued without help | `test_slurm.py` |

The wheel and the git URL were left to CI's `scripts/test-install`. The hosted workflow has never run on a host.

**What would puzzle a user.** The page of a job that was paused for an urgent one shows that as its "First error", and counts one rollback, although nothing failed and nothing was redone.
