# Races in the end-to-end tests

**Problem.** Two tests that had passed several times failed in CI, whose log kept none of their output.
`.ci/run` now ends with the messages of the tests that failed.

**What was tried.** A pass of the suite takes six minutes, so repeating it finds a race of one in a hundred only after hours.

| Method | Found |
|---|---|
| Repeating one test | The nightly script failed once in 160 runs. The other test passed 10 of 10 |
| Late looks | That other test failed 3 of 8 runs. One pass of the suite found four more |
| A load average of 200 to 450 on 32 cores | One more, in 2 of 7 runs |
| A load average of 500 to 700 | Timeouts and evictions of starved workers, which say nothing of an idle machine |

For *late looks*, a library preloaded into the test process alone lengthened some of its sleeps: a quarter of the status recorder's to up to 200 ms,
and 3% of those of `eventually` to up to 300 ms. A test that waits for a state which passes by itself then fails often. A sound test only takes longer.

| Test | Cause | Fix |
|---|---|---|
| The nightly script | Two `wait`s wrote one `--report`. One read it just after the other had emptied it, and refused it as not a report | The command locks the file |
| A leader that may not look at the input | The members vouched for the input, so the pause lasted milliseconds | One case denies them too, and the other expects no pause |
| Four that strike a running job's output or store | The brake acts on links, so a job on one worker ended in half a second | Two workers |
| What a restart redoes | It waited for one worker's note, and that worker stood a superstep behind the status | It takes the greatest note, as the leader does |
| The loss of all executors | The kills came 200 ms apart, so the job recovered between them, from reports that were a moment old | All are found before any is killed |
| A `run` whose processes cannot serve | It ended while it listed the input, and its inspector took a moment to die | The test waits for that one process |
| A move after SIGTERM | The status showed the notice before the members had their orders, and a job of 20 supersteps ended first | The test waits until every member has its order |

**A wrong guess.** Members look at the input once. If they regain the right later and the leader does not, the job goes on waiting.

**Left open.**

- A debug binary that `cp` has written counts for more resident memory than one written in blocks of 4 KiB. With it, `lcc` peaks at 77 MiB in a test that allows 72 MiB.
  To run the tests from a copy, link the binaries.
- At a load average near 500, the test of machines that are replaced one after another once computed for 19 s, to its end, without a newer protected checkpoint. The cause was not found.
- The test of a job that stays with its build failed in 2 of 120 runs at a load average near 200. [A late rollback](bugs/job-shows-as-paused-before-its-next-attempt.md) was the cause.
- At a load average over 300, the test of the loss of all executors once resumed from superstep 11 and not 19. The leader rolled back for the first executor's death.
  By the code, it then chooses a checkpoint from the other workers' last reports of their files, without waiting for newer ones. This was not reproduced.
- At a load average over 500, the members of a frozen coordinator did not finish their 300 supersteps within the leaver's notice, in 3 of 5 runs.
