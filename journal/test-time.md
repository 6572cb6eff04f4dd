# The time that `scripts/test` takes

It has to pass in 15 minutes on a fresh machine of 2 cores, build included. It took 12.5 before the work on long graphs,
which added programs and tests, and a Python package is still to come.

All figures are CPU seconds, user and system, on a machine that was busy with other work (a load of 100 to 250 on
32 cores). That inflates them: crates that nothing changed took 47 s in one build and 43 in the next. Builds were timed
by a wrapper around each `rustc`, and tests one at a time with all their descendants.

## Where it went

| | Before | After |
|---|---|---|
| Building the engine's unit tests | 230 | 90 |
| Building the `lockstep` binary | 76 | 30 |
| Building the executor and its unit tests | 65 | 34 |
| Building the rest of the workspace | 212 | 151 |
| Building dependencies, with 50 in build scripts | 380 | the same |
| Clippy, in an empty target folder; the build reuses its macros and C | 220 | the same |
| 174 end-to-end tests, 269 of it in the kernel | 701 | the same |
| The simulator's tests | 107 | the same |
| All other tests | 54 | the same |

Two end-to-end tests take 75 each: the store that is down for a minute, which runs 15 clusters, and the scripts for
separate machines. Only five more take over 14.

## What was changed

- **`parallel_map` was most of the build.** The engine is compiled once for each program, 16 times in its tests, and
  each of 200 copies of `parallel_map` brought its own rayon and its own stable sort. Counting symbols by name and size
  (`nm -C -S`) showed it. Now the threads are started by a function that is not generic, and results are put in
  their places. The engine's tests built in 108 s in place of 230. Each further program in them costs about 5 s.
- **No debug information:** 95 s in place of 108 for the same crate.
- **The small test binaries run two at a time** (`scripts/test-binaries`). The store's tests take 46 s of wall time for
  8 of CPU, and three more binaries each wait for an S3 server. The simulator now runs meanwhile.

## What failed

- **Ten dependencies unoptimised** (`object_store`, `rustls`, the regex crates and so on) saved 63 s of build, and made
  PageRank three times slower: 4.0 s against 1.3. Below level 2 a crate reuses the generic instances of the crates that
  it depends on, so the engine's loops called an unoptimised `slice::Iter::next`. Every test still passed; a profile showed it.
- **The engine's tests unoptimised** build in 17 s and run in 104, against 95 and 15.
- **Two codegen units** for them: 99 s against 95. **The simulator at level 2** runs 5% faster and builds 2.5 s slower.
- **Eight binaries at a time**, with the outage tests among them, passed on 14 cores. On 2 the store's S3 server was starved,
  and `one_of_32_racing_creates_wins` had no answer in 45 s. The schedule was withdrawn, and the test is as it was.

I expected to find dependencies built twice, or linking. Neither matters: the only large duplicate is `syn`, at 4 s, and
a test binary with no tests compiles and links in about a second.

## From scratch on two cores

| | Wall seconds |
|---|---|
| Python packages, and `cargo fmt` | 21 |
| Clippy | 139 |
| Build | 272 |
| End-to-end tests | 346 |
| All others | 89 |

That is 14.5 minutes and about 1,500 CPU seconds, and all 534 tests passed. Rust and the crates' sources were already there.
It was timed in two pieces, since the schedule changed after the build. Other work took 16% of the two cores up to the end of the
build and 2% after, so without it the run would take about 13.3 minutes. The other cores were busy throughout.
While the tests ran the two were idle for 8% of the time, so only less work can shorten it much. **There is no room yet for three more minutes.**

## What is left to take

- Clippy checks every dependency again, for roughly 130 s. With `RUSTC_WORKSPACE_WRAPPER=clippy-driver` the build itself would
  lint, and the engine's tests built and ran as fast that way (95 s and 14). It was not adopted because the tests would then
  run Clippy's code and not the compiler's, and a plain `cargo test` would build the workspace again.
- A native module should be built in this profile and target folder with the same features, or it pays for the dependencies again.

Formatting and Clippy have since moved to `scripts/lint`, which CI runs first. That takes 160 s off the figure above.

With Python, WebGraph and five more programs, a run from scratch took 15.7 minutes while the machine's other cores were overloaded.
One test failed in it, before its fault: the job had outrun its checkpoints, which the engine allows. The tests of settling now
slow a job that is ahead of them.
At `ab210e0`, on a machine that was quiet after the first two minutes, all passed from scratch in 13.7 minutes.

## Room for operations

The job page, security and the rest were about to add 1.5 minutes, so the aim was to win back 360 CPU seconds. At `a1e1a3f`, on a machine
with a load of 50 to 160, the build took 880. The 222 end-to-end tests took 660 together, and 774 one at a time, each with its own S3 server.

A profile of those tests showed no waste to speak of: 63% was in Lockstep's own main threads, 11% in Python and 7% in the S3 server, which they
share already, and no function had over 3%. A process starts in 3 ms. So most of the gain is from moving heavy tests, unchanged, to
`scripts/test --long`, which CI runs. `scripts/long-tests.txt` lists them, and a name there that matches no test is an error.

| CPU seconds | Moved | Added in its place |
|---|---|---|
| The store that is down for a minute, on 15 clusters | 85 | 4: each phase once, until the job has paused or gone on |
| The simulator's 10,000 runs | 62 | 4: 500 other seeds |
| Its 2,000 workers | 35 | 1: 150 workers |
| Eight graphs on five numbers of workers | 56 | about 7: the same graphs on three workers |
| Generated graphs on workers of several threads | 15 | |
| The benchmarks' schedule of faults, and their scripts for separate machines | 55 | |
| The short campaign's second suite | 16 | |

That saves 309. One run of `--long`, before the last 26 were moved to it, took 324.
The first of them also kept the end-to-end tests going for 82 s after it began, and it began near their end.
The benchmarks' scripts that deal faults are now tested only by `--long`.

- **Sorts were compiled once for each program.** The engine's tests held 129 stable sorts, 13% of their code, because a closure inside
  a generic function has a type for each instance. Two sorts, the end of `parallel_map` and the tests' cluster are now apart from the program's type.
  The engine's tests built in 81 s in place of 103, the command in 41 in place of 50, and `native` in 21 in place of 25. The executor, which did not
  change, went from 29 to 26, so about 20 of those 35 are real.
- **pip runs beside the build,** where before it had two cores to itself for up to 21 s. This was not timed.

The `webgraph` crate and what only it needs (`sux`, `combine`, `sysinfo`) take about 30 s to build. It stays, since the alternative is a decoder of our own.
The whole was not timed again on two quiet cores.

## Ten minutes on 16 cores

After the fixes it took 10 to 12 minutes on 32 cores with eight tests at once: 2 to build, 6.5 for the end-to-end tests, and 3 for the rest.

- **Python's tests took 168 s by themselves,** one at a time, after the end-to-end tests. On 16 cores or more they now run beside those.
- **The end-to-end tests were built twice,** for 18 s. They read `PATH` when they were compiled, and a Python that pyenv starts has another.
- **17 more tests moved to `--long`,** unchanged. They took a quarter of the end-to-end tests' time, and of their processor time.

## CI on 32 cores

It took 37 minutes, in three stages: all builds, then `scripts/test`, and then the long tests beside those of operations. Python's tests ran in two groups, and those of operations one at a time.
One at a time in their own processes, the 626 end-to-end tests took 8,100 s of wall time and 6,300 of processor time, on a busy host.

**With the builds beside the tests, it took 15.3 and 15.8 minutes from a fresh clone:** 2.2 to build, 7 for `scripts/test`, and 5.5 for the second turn. But two tests proved sensitive to a busy disk, so the builds now end first.
That order has not been timed, and we expect about 19 minutes.

| Change | What it gained |
|---|---|
| Five of Python's tests at once, by `pytest-xdist` | 6.8 minutes beside the other tests, where the longer group took 14 |
| Four tests of operations at once | They take 3 minutes |
| Every script uses the tests' build | `scripts/docs` and `scripts/test-outside-crate` no longer build the workspace with other features. This was not timed by itself |
| The installation from git and the outside crate are not optimised | This was not timed by itself. Only the wheel now checks optimised code |

- **All tests at once failed.** With 16 end-to-end tests, 6 long ones, 8 of Python and 4 of operations together, five tests of `run` failed in both tries, which were stopped before they said why. Their 20,000 supersteps probably passed the 180 s that count as a hang.
  The host was shared, and gave CI about 12 of its cores. We had expected the tests mostly to wait. They now run in two turns.
- **`below_its_minimum_a_job_pauses…` failed 8 of 18 runs beside eight other loops of tests,** always on a folder, because the job read its input again. A job rebuilds instead of reading its saved graph if saving took over about 250 ms,
  which a busy disk probably caused. That rule is as in `923f5424`, which was not tried. The test is unchanged, and passed in both whole runs.
- **Two S3 servers that started together chose the same ports,** and one test used the other's buckets. A server now reserves its ports.
- **Idle threads are the next saving.** A job of 4,000 edges on three workers took 11.5 s of processor time for 5,000 supersteps with ten threads each, and 1.9 s with one. No case of policy has moved to `control`'s tests yet.
- **`test_hits_agrees_with_networkx` failed once in four runs of Python's suite,** at `675c7ae8`. That was [a bug of admission](bugs/a-local-cluster-refuses-its-own-job.md). The test is unchanged.

## The suites take turns again

With all suites together, the load was 150 to 280 on 32 cores, and the host withheld up to 30% of them. In two such runs, 8 and 5 end-to-end tests failed that pass alone. In the first, the logs showed links that could not be made in several tests
at the same moments, so their proxies, which share one process, probably stood still. The end-to-end tests now run eight at a time, and the other suites follow them. No test was changed for that. CI takes longer, and misses its aim of 15 minutes.
A process for each few tests should let them run together again.

## A process for each end-to-end test

**Why the proxies stood still.** We timed two waits in the rig's network for five minutes, with eight tests in one process and two in another, at a load average of 100 to 450.

| Wait | Over 200 ms | Longest | Cause |
|---|--:|--:|---|
| For the network's lock | 140 times | 0.8 s | Each tick wakes a thread for every link. `parking_lot` hands a contended lock to the next in line, which holds it while it waits for a core. A heartbeat needs that lock twice |
| For a connection's thread to start | 86 times | 1.5 s | The kernel showed up to ten threads at once in `mmap`, `mprotect` and `munmap`. All tests in a process share the lock on its memory map, which would explain why links failed in several at the same moments. Some of these waits were only for a core |

The network now uses the standard library's lock, which goes to a thread that is running. Beside the others, two tests at a time with that lock never waited 200 ms for it, in half as long a run.
`scripts/test-binaries` starts a process for each test, and so an S3 server for each that needs one. The two changes were not counted in failures by themselves, and CI was not timed with them.

**Wrong guesses.** No child is started by a fork any more, and a member already dials a link again until its failure timeout. Shards of tests would have saved starts of the S3 server, but a whole test with one can take only 7 s and 2 s of processor time.

**`verify checksum` generated its graph again for each iteration.** For 200 iterations on four million edges that took 70 s of processor time, where the job took 7, and once passed for a hang. It now holds a graph of up to 2^24 edges.

**The simulated run of 2,000 workers** takes 6.3 minutes of one core, and 15 on an overloaded host. We blamed the simulated coordinator, which polls every socket at each wake, but that was the profile of the last 20 seconds alone.
Over five minutes before them it took 1.5%. The rest is spread out: about 30% goes to the members' rounds and links, 17% to the leader's job, most of that to its census of checkpoints, 10% to its directives, and 10% to the workers' keepers.
Polling only the sockets that have news would thus save about a twentieth, and was left out. One product cost stands out: while checkpoints are repaired, `Leader::file_orders` copies every worker's orders, with their addresses, at each step.

**What is left.** With twenty clusters on a few cores, the test of the loss of all executors failed in 3 runs within the same half minute, because workers got no core for their 2 s before any fault was dealt.
The long road's run without faults, of over 25,000 strict supersteps, once passed the 180 s that count as a hang. Both tests are unchanged.

## One budget for all suites

CI had come to take 45 minutes, with the suites in turns. Eight tests ran at once, but each could start a cluster for every core, so the load swung between idle and starved.

One runner now starts every suite, the longest first. A slot stands for one cluster, and a test asks the runner for one for each further case. Eight slots are always given out. More follow, up to one for each core,
only while a quarter of the cores is idle. So the schedule gives way to a host that withholds cores, and to other work. The crowded tests still run last, two at a time, and the doctor's test of rates alone.

From a fresh clone, on a machine that other work kept at a load of 90 to 450, the builds took 13 minutes and the tests 24, with 20 slots always given out. Four of about 720 tasks failed, none for want of a core.
It has not been timed on an idle machine.

| Option | Why not |
|---|---|
| A token for each worker | A test starts workers while its timeouts run, so waiting for a token would be a fault, and two tests could each hold what the other needs |
| Eight cores set apart by affinity | Processes choose their threads by the cores that they may use, so that would change the tests' workloads |
| A failure timeout of ten minutes for the network rig's tests that deal no silence | Heartbeats, a new leader's wait and dozens of other periods are multiples of it, so each test would need its own review. The tests that failed under load did so for other causes |
| A table of each test's duration | It would go stale. The long tier starts first, and a checksum of the name spreads the rest |

**A hold replaces a long job.** Five tests of `run` computed 20,000 supersteps only to outlast their signals, and took 50 to 161 s at a load near 150, where 180 count as a hang.
A debug build can now be held before a superstep. With 2,000 supersteps and a hold at 1,900 they took 11 to 24 s at a like load. The signal still strikes a job that computes, unless it is late.

**`below_its_minimum_a_job_pauses…`** was cured by `e48ec77d`, since when a save of under 1 MiB says nothing of the store's speed.
