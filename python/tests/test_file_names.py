"""Files are refused for their names and comments only where those show another graph.

Each test first shows the same call without its trigger.
"""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import lockstep


def distances_unless_refused(edges: Path | list[Path]) -> dict[int, float] | None:
    try:
        return lockstep.sssp(edges, 1, workers=1).to_dict()
    except lockstep.JobError:
        return None


def test_edges_that_are_partitioned_by_their_travel_time_are_refused(tmp_path: Path) -> None:
    def partitioned_by(name: str) -> Path:
        table = pa.table({"src": [1, 2], "dst": [2, 3], name: [0.5, 7.25]})
        pq.write_to_dataset(table, tmp_path / name, partition_cols=[name])
        return tmp_path / name

    assert distances_unless_refused(partitioned_by("minutes")) is None
    distances = distances_unless_refused(partitioned_by("travel_time"))
    assert distances is None


def test_a_file_that_is_given_by_name_may_have_nodes_in_that_name(tmp_path: Path) -> None:
    first, second = tmp_path / "roads.csv", tmp_path / "roads_to_new_nodes.csv"
    first.write_text("src,dst\n1,2\n")
    second.write_text("src,dst\n1,3\n")
    assert distances_unless_refused(second) == {1: 0, 3: 1}
    distances = distances_unless_refused([first, second])
    assert distances == {1: 0, 2: 1, 3: 1}


def test_comments_may_give_the_numbers_of_vertices_and_edges(tmp_path: Path) -> None:
    file, edges, expected = tmp_path / "path.txt", "1 2\n2 3\n4 3\n", {1: 0, 2: 1, 3: 2, 4: float("inf")}
    file.write_text(edges)
    assert distances_unless_refused(file) == expected
    file.write_text("# 4\n# 3\n" + edges)
    distances = distances_unless_refused(file)
    assert distances == expected
