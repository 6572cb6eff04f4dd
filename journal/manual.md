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

The example for Airflow was run once, with `airflow dags test` on Airflow 3.3.2. CI runs the script that it calls, but does not install Airflow for two lines.

The figures in `docs/prepare.md` were recorded at `2474812`, and those in `docs/webgraph.md` at `e9cef0c`.
