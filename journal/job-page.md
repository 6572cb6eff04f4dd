# The job page

## Which chart library

The library must be in the binary, `cargo build` must need nothing but cargo, and no other project's code is committed
here. So it has to be a crate, and a cheap one, since the tests on two cores were already near their time limit.
Each of these was built alone at `opt-level = 1`, once, on a busy machine:

| Crate | What it brings | Crates built | CPU seconds |
|---|---|--:|--:|
| `plotters`, SVG backend only | Charts drawn in Rust | 5 | 2.8 |
| `rustlavel-chart` | Chart.js, 209 KB, with a web framework and tokio | 16 | 33 |
| `plotly` with `plotly_embed_js` | plotly.js, 4.7 MB | 39 | 53 |

The last two share some dependencies with this workspace, so they would have added less than that. Two more were read
but not built: `charming` includes ECharts only in its image renderer, which needs V8, and `mdbook_uplot` downloads
uPlot while it builds.

We took plotters. Its SVG has no inline styles, so the security policy stays strict, and the axes and marks are tested by
`cargo test`. The price is that the coordinator draws, on its HTTP thread, and that there is no zoom. A made-up history
of 1,006 spans, 1,206 pixels wide, took 1.4 ms to draw and encode in the dev build, and 148 KB. Spans are merged into columns of about
five pixels first, so a longer job costs no more. Tips are the page's own: a strip over each column.

Everything else is built in the browser from the JSON API, as text nodes. No text from a user is ever put in the SVG, which is the
one thing that the page parses as markup.

## Choices in the drawing

- **The axis is supersteps as they ran**, not by number, so what a rollback undid stays in view. The first version
  showed the tick 35 twice, on both sides of a rollback, and not the superstep that it went back to. Now the later tick wins.
- **A stall is cut off** and marked, once it is four times the 90th percentile. Otherwise it is the only bar to be seen.
- **Counts get a logarithmic axis** when they span three orders of magnitude. In `sssp`, superstep 0 calls every vertex,
  which pressed the rest of the line flat.
- **The heat map's shades start at zero** and reach at least 1.5 times the median. A scale from least to most would make
  even workers look uneven.

## At 1,000 workers

One run, with 1,000 worker processes of the dev build on 16 shared cores, ranking 2 million edges. One worker was frozen
and then killed. The page named that worker, and no other, 1.5 s after it froze, and showed the rollback 2.2 s after the kill.

| Each second, for one tab | Bytes | ms to fetch, while the job was stalled |
|---|--:|--:|
| Status | 181,932 | 5 |
| History | 272,264 | 6 |
| Charts, of 35 supersteps | 45,242 | 6 |

The browser's main thread worked for 38 ms in each of those seconds. Between stalls the barrier was waiting for over
500 workers at the instant sampled, so the page warns only of a wait of a second or more. The frozen worker's cell was hard to find among a
thousand, and now has an outline.

## What the browser test found

A paused job had no "why it is paused" when its reason was also its first error, as the page showed only the error.
