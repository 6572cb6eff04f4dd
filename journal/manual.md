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

**The examples of `8565f6d`** were run against a build in a fresh clone: the Python of its README and of the pages on programs, paths and Python, their shell blocks that need no other system, its nightly script, and its four
example programs. All ran unchanged, with folders for buckets. Those for Rust, WebGraph, HTTP, the launchers and the benchmarks were not part of that check.
