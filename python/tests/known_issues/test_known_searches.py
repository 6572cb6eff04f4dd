"""An open bug in the memory of searches. It has a page in journal/bugs."""

import json
from pathlib import Path

import numpy
import pyarrow as pa
import pyarrow.parquet as pq
from sites import attempt
from test_known_upkeep import demand, known

LEAVES = 2_000_000
LIMIT_MEBIBYTES = 380


@known("a-few-tied-paths-pass-the-memory-limit")
def test_four_tied_paths_at_every_vertex_keep_within_the_memory_limit(temporary: Path) -> None:
    def peak_bytes(heavy_weight: float) -> int:
        # Four sources lead to the hub 4, the smallest by the longest edge. The heavy edge leads to 5.
        edges = {
            "src": numpy.r_[0, 1, 2, 3, 6, numpy.full(LEAVES, 4)],
            "dst": numpy.r_[4, 4, 4, 4, 5, numpy.arange(LEAVES) + 6],
            "weight": numpy.r_[4, 3, 2, 1, heavy_weight, numpy.ones(LEAVES)],
        }
        pq.write_table(pa.table(edges), "edges.parquet")
        attempt(
            f"lockstep run sssp --nearest --seeds seeds.csv --input edges.parquet --workers 1 --threads 1 "
            f"--output out-{heavy_weight:.0f} --memory {LIMIT_MEBIBYTES}MiB --report report.json"
        )
        return int(json.loads(Path("report.json").read_text())["workers"][0]["peak_memory_bytes"])

    Path("seeds.csv").write_text("id\n0\n1\n2\n3\n")
    assert peak_bytes(1) <= LIMIT_MEBIBYTES << 20
    demand((peak := peak_bytes(1e19)) <= LIMIT_MEBIBYTES << 20, peak)
