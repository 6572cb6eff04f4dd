"""A program in Python declares nothing, and its checkpoints still leave out the messages."""

import random
import runpy
from pathlib import Path

import lockstep

PAGERANK = runpy.run_path(str(Path(__file__).resolve().parents[2] / "examples" / "pagerank.py"))["pagerank"]
VERTICES = 50_000


def test_a_checkpoint_of_the_example_of_pagerank_has_only_its_ranks(store):
    draw = random.Random(1)
    edges = [(edge // 6, draw.randrange(VERTICES)) for edge in range(6 * VERTICES)]
    options = {"iterations": 2000, "checkpoint_every": 10}
    with lockstep.connect(store) as cluster, cluster.run(PAGERANK, edges, **options) as result:
        saving = result.report["saving"]
    # The last checkpoint has no messages in any case, so there must be others.
    assert saving["checkpoints"] > 1
    assert saving["checkpoint_bytes"] / saving["checkpoints"] < 8.5 * VERTICES
