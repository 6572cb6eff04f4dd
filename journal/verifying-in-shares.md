# Verifying in shares

One machine that checks 4.3 billion ranks must read the whole output through its own link, while a hundred others wait.
With `verify --share I/N` each machine reads some of the parts. The difficulty is to show that every vertex is there exactly once,
because the parts do not divide the ids in any way that the checker should trust.

| Option | What a share hands on | Why not |
|---|---|---|
| A bit for each vertex, as in one check | up to 540 MB | The shares would have to be sent and joined |
| A count and a sum of ids | 16 bytes | It misses vertex 1 twice in place of 0 and 2, and copies of a page have the same rank |
| A count and a sum of hashes (chosen) | 24 bytes | It cannot name the missing vertex, and errs with a chance of about 2^-64 |

Each share also hashes its own range of the graph's vertices, so `verify-shares` needs no graph and only adds up the summaries.
It refuses summaries that lack a share or belong to different checks. A check without `--share` still names the vertex.

We checked one share of a hundred for 1,028 copies of `web22`, which have 4.31 billion vertices; the share had 46 million rows.
On 8 cores of a busy machine it took 1.5 s and 830 MiB with the base's ranks cached, and 34 s and 1,014 MiB without.

Only PageRank's answer follows from the base. For other programs each share needs the whole answer, which `--cache` can keep.
Predecessors and `--by-conditions` need the whole output, so they are refused.
