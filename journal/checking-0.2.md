# Checking the promises of 0.2.0

Recovery, the layout and the commit had been replaced, and 39 [promises](../audit/promises.md) had not been checked since, because their cases had never been kept.
They now have [cases in the repository](../audit/aimed). Eight claims of the manual had no promise, and became P300 to P307.
**No answer was wrong, and nothing that was confirmed was lost.** Seeds were fresh, and the load average was between 150 and 900 on 32 cores.
Commits after `44f62b2b` have had [a shorter check](#after-the-last-fixes).

| Check | Commit | Result |
|---|---|---|
| The audit in 16 themes, from seeds 1799445893 and 1799447197 | `eb68ab41` | 142 jobs under 176 faults passed. Two rounds lost four submissions, because we had not built the Rust example |
| The audit in 16 themes, from seed 1799449869, in the dev profile | `44f62b2b` | 208 jobs under 188 faults passed |
| Random faults, seed 1799448162 | `eb68ab41` | 14 jobs under 64 faults passed. That checker predates `seconds.queued` and adds it to the total, so it was given the record without that field |
| 102 aimed cases | `eb68ab41`, and one at `44f62b2b` | All held. Three were at first wrong themselves, of which one kept `louvain` on a link too slow for its time limit |
| 153 cases of earlier bugs | `eb68ab41` | 147 held, and none broke. Six gave no verdict, among them that of machines lost together, which timed out. Two more were not run |
| The simulator, from seed 1799449868000 | `44f62b2b` | 2,000 default seeds, 100 of each of 20 other suites, and three on 150 workers passed |

## On separate machines

Processes on one machine lose no unsynced write. So `ff6c9583` ran on seven machines under 18 cuts, freezes and losses of power, among them the power of all workers and coordinators at once.
Each machine noted twenty times a second whom it heard, which gave the faults' times, and wrote unsynced files, of which every cut lost some.
Ten jobs ran, seven were hit, and they rolled back 17 times. Four more, with their stores in folders, each had the power cut at a checkpoint or at `done`. All 14 passed.

About 35 further jobs did not run, and none in Python did: the recorder's cached questions held paths of another machine.
[The records](../bench/results/audit/seven-machines) are kept, and `small` fails its checker for those three submissions alone. This run should be repeated.

## Planted bugs

At `eb68ab41`, 60 of the 65 were caught. For lack of time the simulator ran only its nine short suites.

- `policy-move-counts-as-a-failure` was missed, so `moves_do_not_hurry_checkpoints_as_failures_would` no longer tells a move from a failure.
- `each-loss-of-a-wave-costs-an-attempt` and `prepared-graph-is-awaited` were missed by the short suites.
- `all-are-told-of-all-files` passed those too, and was stopped before the wide runs. `all-search-at-once` was not run.

## Changed tests

- **A smaller graph** had replaced the long road in the test of losses while writing, after a timeout. The original passed in all 11 runs: 18 to 28 s with a release binary,
  about 30 s in the dev profile, and 92 to 150 s on two crowded cores. A wait may take 180 s, so it is back among the long tests, which CI runs.
- **Retractions.** The end-to-end watcher was strict enough, but could take a part that was being removed for a changed one. That is mended.
  The audit forbade any retraction, and now allows those that the job reports, before the marker. Only forgeries have tried that rule.
- **The tests of executors' copies** lost twelve cases with that mechanism. By their names and the code, ten have successors or guard against what can no longer happen.
  A refused upload giving way to a newer checkpoint has a test again. That the last upload waits for the output still has none.

## After the last fixes

The repeat on one machine, at `686b3d9f`, was cut short. In it 65 aimed cases held, as did 25 cases of earlier bugs, and none broke. The audit then passed 156 jobs under 150 faults.

**The repeat on seven machines, at `08f5fc1c`, was not clean.** 25 small jobs passed under the 18 faults, and four through cuts of power. But one job made room for another that the checker did not find to be ahead of it, which was not traced.
The record of the large jobs has no verdict, because `rollbacks` in the checker crashed on a job without a time of submission.

**One of 2,603 simulator seeds fails:** `cargo run -p lockstep-sim -- --peers --trace 1799452823016`. A checkpoint is called safe although a segment would be lost with one machine.
Workers are joining and leaving at that moment, so the leader may have judged it while the job had no other machine. That is a guess, and nothing was changed for it.

A review found two changed tests to be looser than before. The test of a `run` whose processes cannot serve now lets its inspector end a moment after the command.
The audit lets one reported retraction excuse several shrinking listings. `a_job_stays_with_its_build_when_the_coordinator_and_then_all_workers_are_upgraded` failed once in 60 runs, for an unknown reason, and stands unchanged.
