# Testing storage faults, and what they found

The tests in `crates/lockstep/tests/end_to_end/storage` were written from the promises, against an engine
that had never met a fault. Six of the 31 failed on their first run: four for bugs, two for their own mistakes.

## How the faults are made

A bucket is reached through a proxy. A folder has no such seam, and the product should not grow one for
tests, so a small preloaded library holds or fails `open`, `opendir` and `linkat`, and shifts the time of day.
It loses a reply by failing the sync of a directory, which comes after the rename. A full disk is a real 8 MiB
tmpfs in an unprivileged mount namespace, reached from outside through `/proc`.

A job must not end before its fault lands. A delay of 150 ms on the links between workers makes 400
supersteps last a minute at almost no cost, and is lifted when the test has seen enough.

Watching cost more than working. With 15 clusters in an outage, looking at each status every 15 ms, the S3
server took 1.2 cores and the test 0.7, against 0.3 for all of Lockstep's processes. They now look every 100 ms.

## What was wrong

- **One worker cut off from the store held its job up for ever**, as `paused`, or with a hung mount as `loading`
  or `writing`. A failed transfer is no ground for eviction: a full disk fails everyone's, and while recovering
  only one member may be using the store at all. So an executor with storage work now reads an absent object
  twice a failure timeout, and reports for how long that has gone unanswered. It is evicted after three
  timeouts, if all that while the store answered the coordinator and enough other workers. The first version
  asked only whether enough were answered *now*, and evicted whoever was last to see an outage end.
- **One wrong clock failed the job.** S3 refuses a request signed hours off, and says why in the body, which
  the reply to a `HEAD` does not have. That bare 403 passed for bad credentials. A `GET` now asks why.
- **An input that changed while the parts were written went unnoticed**, because the check ran when writing
  began. It now runs when writing ends.
- **The stored list of input files had no checksum.** A flipped bit in a size was blamed on the input, and a
  deleted list left the job `paused` for ever.

## Whether the tests can fail

With one permit too many, the whole bandwidth given to each member, and the checksums of pieces ignored, the
four tests of those things failed.

The store's own races were tried against a create that looks and then renames, on two cores, 20 times each.
Ten rounds of 32 racers caught it 20 times when they took turns and 15 when they overlapped, so on a folder
they take turns. The start-up check caught it 15 times as 16 pairs, and 11 as four rounds of 16. On 16 cores,
or with a window as long as a write, every form caught it every time.

## Two silent waits

**A worker that alone cannot reach the input or the output** held its job for ever: with opening those files made to fail on one worker of three,
both jobs were still paused after 180 s. The rule for the store cannot simply be extended, since members that have finished reading or writing
do not complain in an outage either. So the coordinator tries the same storage, and evicts only those that still wait twelve failure timeouts after it got
through. That is 60 s by default, chosen because a request sent into an outage may hang for 45. A full disk never counts, since a rollback stages the parts again.

**A full store stopped checkpoints** with one line in a worker's log. The status now has `saving.obstacle`, and the coordinator warns every minute.
The state stays `running`, because the job is advancing.
