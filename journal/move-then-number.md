# Move a crawl's edges, and then number them

This is the second stage of [labels by position](labels-by-position.md).

**The problem.** Once the labels were known, every name that missed a small cache went to its home and came back as an id, in two more passes over the input. The translated edges were then sorted and shuffled.
Shuffled rows paid for both ends of nearly every edge. Pages were also used only if scratch had 24 bytes an edge free *beside* the spools, which [a Lean worker](lean.md) never has, so it would have gone without communities.

## The design

| Step | File in `load/renumber/communities` | What travels |
|---|---|---|
| Rows in no order are grouped by page at its home, and are in fetch order from then on | `grouping.rs` | Each edge, once more |
| Each run of the sample also asks for its source's final label | `links.rs` | Three bytes a page, by position |
| A page's links go to the *section* of its label. Sections are ranges of label and fingerprint, cut from a sample | `moving.rs` | The names as they are |
| A section sorts its pages and numbers its distinct names | `section.rs` | Nothing |
| A name's home picks its owner, which gives it its id | `owners.rs` | Each distinct name of a section, then a bit and an id by position |

- **Sinks need no votes.** The number of values that cross is the same whichever of the sections that link to a sink owns it. I first chose one at random, and 15% of the links within a site then joined distant ids.
  So claims have three tiers by the number of links, and the best wins.
- **Sections are not the partitions.** The usual survey cuts the new ids, so hubs, weights, admission and rebuilding stay as they were. Both cuts have even costs in one order, so the shuffle mostly stays on the member.
- **Runs arrive in any order,** and sorting each page's links would cost about as much as numbering them. Only the survey's sample could tell, so a section draws that itself, and sorts only the pages that it hits.
- **A page samples 31 distinct links.** Repeats used to take places in the sample.
- **The index** had two dependent loads and a branch for each new name, and took 21% of the load. It now has groups of tags and no such branch.

## What it gains

The method and the graphs are those of [the first stage](labels-by-position.md#what-it-gains), whose figures for `923f5424` are repeated here. Bytes are for each edge. The host had a load average of 250 to 550 on 32 cores, and each
figure is one run. The binary predates the new index.

| Input | Load's bytes: `923f5424` | The first stage | Now | A superstep's bytes: `923f5424` | The first stage | Now |
|---|--:|--:|--:|--:|--:|--:|
| `web22`, fetch order | 26.0 | 17.3 | 17.0 | 1.48 | 1.09 | 1.05 |
| `web22`, shuffled rows; now `web21` | 44.1 | 32.7 | 31.1 | | | |
| `cnr21`, fetch order | 26.0 | 17.6 | 15.9 | | | |

**Short of memory.** Two workers with 33M edges each, `--memory 150M` and 21 bytes an edge of scratch renumbered `web22` within 114 MiB and 18.5 bytes an edge of scratch. The job itself needs 229 MiB at that size.
With 230M and 790M of scratch, the first stage gave up on communities, and 100 updates sent 0.203 bytes an edge and superstep. They now sent 0.093, with [changes](changes.md) if histories did not fit.

**A wrong guess.** I expected the processor time to fall by a third, as the prototype's stages suggested. Beside the first stage it did not fall at all: both took 30 s and about 12 in the kernel, up to the first superstep.
Apart from the index, the profile was flat. Copies and packing have 14%, votes 6%, sampling 5%, the allocator 5%, and no other function over 2%.

With the new index, that load took 29.8 processor seconds beside 33.0 for `923f5424`, in one turn. Sixty updates on 8 workers took 68 s with hashed ids and 26.5 with ordered ones, in one run each.
**That is 2.6 times, and misses the aim of 1.8.** The prototype's whole renumbering takes a fifth of the time of ours, on a quiet host and with no sockets or copies.

## What is left

1. **Nothing has run at the size of Lean, or on separate machines.** With 16,384 homes a pair of them shares only 256 edges, so batches are short, and each home keeps up to 32 bytes for every other.
2. **Shuffled rows are still spooled before they are grouped,** and take 16 bytes each on their way. Routing them while reading would spare a Lean worker 17 GB on its disk, and gaps between sorted hashes two bytes on the wire.
3. **A loss during the stage begins it again.** Only the spools are kept.
4. The test for communities, the search for popular pages, the sample and the move each replay the spools. The first two could be one pass.
5. Columns are still packed in whole bytes, and are copied five times between two steps.
