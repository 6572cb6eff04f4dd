# Seeds, targets and initial values are tables that are joined with the vertices

## The problem

`--personalise` took ids on the command line, so they were in the log and in every worker, and had no weights. A trust ranking starts
from millions of pages. With string ids, `--initial` was refused, and only parameters named `source` or `personalise` could name a vertex.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a table reaches its vertices | The hash join that initial values had, for all three tables. A table of up to 65,536 rows is first sent to every member, so that only the vertices it names travel | A set in the program: every worker would hold all seeds, and look each vertex up in every superstep |
| Where a seed's weight lasts | In the vertex's value, which grows from 8 to 16 bytes, so checkpoints need no table. The executor scales the weights, because a start from `--initial` needs each preference in superstep 0 | Reading the table in every attempt |
| Strings in a table | Each split is sorted, and its rows go to the run that would have them, which merges | A join on 64-bit hashes: among 4 billion strings a collision is likely |
| A second column of seeds | PageRank takes it for weights or fails, and never ignores it unasked | Guessing by its type, which would turn a column of years into weights in one file and not in another |
| Which parameters are vertices | Every value is looked up among the strings, and the program says which it wants as vertices | A fixed list of names |
| The string of a vertex at which a program fails | The member gives the attempt up, and the next attempt's plan looks the string up and fails the job | Fetching all strings before the first superstep, which every job would pay for in time and memory |
| `--seeds` as a name | It is an ordinary parameter, which a program may take for a table | An option of every job, which would take the name from users' programs |

The missing seeds are counted when the table is read. Each executor remembers the count, and if none of an attempt's members does, they read the table again.

## Measured

`bench/features --scale 22 --no-verify`: 20 iterations on a crawl of a million pages, half of them seeds, on 16 workers of one thread. Seconds, as medians of 3 runs at `b015eb9`.

| Ids | Load | Load with seeds | Compute | Compute with seeds |
|---|--:|--:|--:|--:|
| Numbers | 0.16 | 0.25 | 0.15 | 0.15 |
| Strings | 0.81 | 1.07 | 0.16 | 0.18 |
