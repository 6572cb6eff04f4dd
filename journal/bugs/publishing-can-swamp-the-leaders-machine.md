# Publishing could swamp the leader's machine

**Harm:** time. **Status:** two causes are fixed, and no run on 800 workers has confirmed the cure. **Found by:** one of four jobs on 800 workers.

**How it showed.** Publishing took 60 s instead of 6. The leader's requests took up to 8 s, and the job paused for 4 s because its log could not be written. The leader logged over 3,000 changes of its workers' connections. Every rank was right.

**What the leader's log shows.** Its machine, which also held SeaweedFS's index, was slow before the commit. With five requests in flight the median took 0.2 to 0.8 s, against 0.02 s in the next job, and workers began to replace their connections 11 s before the first part was published.
The leader used 0.6 to 1.3 cores throughout, as it did in the quick job. With 256 publications in flight, the median request took up to 2.7 s. And for 2 to 6 s at a time no request at all was answered, not even a beacon's, while the process kept computing.

**Causes.**

- The loop that runs a machine took the time anew for each action. Once a step and its heartbeats took longer than the 100 ms between steps, the next step was always due, and the loop read neither reports nor answers.
  The leader then told its workers that their reports were missing, and they dialled again. That fits the gaps in the log, but the log does not prove it.
- The log's writes queued behind the publications. A leader whose log is late is in doubt, and all of its workers then search the same store for another.

**Fix.** The loop reads its inbox between any two steps that time brings about. The number of completions in flight follows their delay, between 16 and 256. A job's records are deleted 16 in a request instead of one.

**Test.** `a_machine_that_cannot_keep_up_with_its_steps_still_hears_between_them`, which fails without the fix, and `a_slow_store_is_kept_busy_with_a_short_queue_and_a_distant_one_gets_the_whole_window`.

**Cost.** The window starts at 64, so a distant store takes about one round of completions more. A store that completes 30 parts a second, as that one did, still needs 27 s for 800.

**A wrong guess** was that the handshakes kept the answers late. There were only 60 a second, beside 1,000 reports.
