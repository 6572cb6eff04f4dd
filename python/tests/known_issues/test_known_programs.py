"""Open bugs in the built-in programs. Each has a page in journal/bugs."""

import json
from pathlib import Path

from test_known_upkeep import demand, do, known


@known("one-heavy-edge-floods-the-nearest-search")
def test_a_heavy_edge_to_a_dead_end_adds_little_to_a_search_for_nearest_sources(tmp_path: Path) -> None:
    def count_messages(weight: str) -> int:
        edges, report = tmp_path / f"{weight}.tsv", tmp_path / f"{weight}.json"
        edges.write_text("".join(f"{it}\t{it + 1}\t1\n" for it in range(500)) + f"0\t501\t{weight}\n")
        sources = ",".join(map(str, range(0, 500, 5)))
        do(
            f"lockstep run sssp --nearest --source {sources} --input {edges} --output {tmp_path / weight} "
            f"--strict --workers 1 --threads 1 --report {report}"
        )
        return int(json.loads(report.read_text())["messages_sent"])

    light, heavy = count_messages("5"), count_messages("1e18")
    demand(heavy <= 3 * light, (light, heavy))
