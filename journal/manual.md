# A short manual

**The problem.** `docs/` had 46,000 words, of which seven pages held 33,000. They mixed what a user needs with lists of tests, old runs, and each corner of each heuristic.

**The choice.** Deleting those would have lost limits that still hold, and weakened promises. So the manual keeps what a user acts on, and the rest lies where its reader looks. That leaves about 26,500 words.

| What | Where it went |
|---|---|
| Each guarantee's exact statement, limits and tests | [`audit/tests.md`](../audit/tests.md), word for word. It counts among the sources of the promises |
| Earlier runs of the audit, the campaign and the simulator | [runs-under-faults](runs-under-faults.md) |
| The crates, the modules, and rules that span them | [`INTERNALS.md`](../INTERNALS.md) |
| The rules by which input is recognised | [The formats crate](../crates/formats/README.md). A refusal already tells the user which option to pass |
| What encryption cost | [authentication](authentication.md) |

The page on how it works no longer links to source files. It had over a hundred such links, so most moves of a file broke it.

**A second pass** took about 1,500 words more. The rules for tables in Python, for the type of the output's ids and for DIMACS went to the formats crate, thresholds to `INTERNALS.md`, and the
conditions on distances to the reference crate. `wc -w` counts each bar of a table as a word, which adds about 2,100. What remains is mostly reference that tests hold to the code, or promises.

**The site** was opened in Chromium at 1,200 pixels. No page had a table that overflowed, a list left as raw text, a failed request or a script's error, and a search for "airflow" found its section first.
Two comments in the README's first block were cut off, and were shortened.

**Airflow** has a virtual environment of its own in the tests, because it pins about 130 packages. Installing it took 56 s and its test 39 s, on a busy machine.

The speeds for WebGraph in the formats crate's page were recorded at `e9cef0c`.

**A third pass** took about 1,000 words, mostly where one page repeated another or the reference. The conditions for lumping sinks and for `teleport` now stand only in the reference of each language.

**A fourth pass** took the manual from 32,400 words to under 27,000, after new features had lengthened it. The guarantees now begin with the four promises. Thresholds went to `audit/tests.md`, mechanisms to `INTERNALS.md`,
and [the figures of earlier versions](earlier-figures.md) to the journal.

## From a fresh clone

In a clone of `6e98d98b` with nothing beside it, `scripts/demo` passed. It took 29 minutes of processor time, nearly all of it the build. The examples in the docs of `8565f6d` then ran against that build, with folders for buckets.

| Examples | Outcome |
|---|---|
| The Python of the README and of the pages on programs, paths and Python; the four example programs | They ran unchanged, and `verify` accepted the example programs' PageRank, `sssp` and `wcc` |
| The Rust programs `katz` and `routes` | Their source is unchanged. Both ran, built as examples of the workspace in the dev profile |
| The shell blocks for a cluster, HTTP, the doctor, `lcc`, compression, input, `prepare`, paths, programs, strings, WebGraph, completions, backups and the nightly job | They ran, with small inputs of our own where a page supplies none |
| systemd, Slurm, Ray, Kubernetes and the abandoned claim on S3 | They were not run here. Each of their lines stands unchanged in today's manual, and `tests/operations` covers Slurm, Ray and the manifests |
| The benchmarks' commands | They were not run |

No option of `8565f6d` has gone. Trying each new option of `run` as the name of a program's parameter showed one that the upgrade steps had missed, `scratch-limit`.

## The aims

| Aim | Outcome |
|---|---|
| About 25,000 words | 25,254 by `wc -w`, which counts the bars of tables |
| A site with search, checked links and examples that run | `scripts/docs` builds it strictly. Three pages were looked at again in Chromium, and one comment that was cut off was shortened. `test_pages.py` and the tests in `documents::` run the examples |
| The README's order; a tutorial, pages for tasks, a reference from the code, and a glossary | All are there |
| Each figure once, with its method | `docs/performance.md` has them, and the README repeats the headlines |
| Neutral names in `bench/machines` | Its README has hosts such as `s1` and `c1`, and options in place of variables |
| One word for an idea | [Renamed](renaming.md). *Seat* and *roster* remain only for stored formats, and *witness* has one meaning. *Row* and *plan* still have two |
| No modules that import each other | [None](renaming.md#the-cycles), by `scripts/check-imports` |
| One job for a file | [Three files](renaming.md#the-largest-files) still have about 650 lines. The restart policy is the states of `job/succession.rs` |
| Three harnesses | Missed: [two more stay](harnesses.md#what-was-not-merged-and-why) |
| CI in 20 minutes | Missed: 26 minutes in a fresh clone on 32 cores. The builds took 6.5, `scripts/test` 8.7 more, and the tests of operations, which run one at a time, 10.3. [Another](test-time.md) has earlier times of `scripts/test` |
| CONTRIBUTING, SECURITY, a toolchain file, cargo-deny, and rustdoc without warnings | All are there, and CI runs the last two |
| A cold reading | [There were two](cold-reading.md) |
