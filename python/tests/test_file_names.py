"""Files are refused for their names and comments only where those show another graph.

Each test first shows the same call without its trigger.
"""

from pathlib import Path

import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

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


def partitioned(folder: Path, key: str, values: list[float]) -> Path:
    pq.write_to_dataset(pa.table({"src": [1, 2], "dst": [2, 3], key: values}), folder, partition_cols=[key])
    return folder


@pytest.mark.parametrize("key", ["day", "store_id", "layover_minute", "batch_size", "p_value", "gap_mm"])
def test_a_key_with_several_numbers_may_be_the_weight(tmp_path: Path, key: str) -> None:
    folder = partitioned(tmp_path, key, [5, 7])
    assert lockstep.bfs(folder, 1, workers=1).to_dict() == {1: 0, 2: 1, 3: 2}
    with pytest.raises(lockstep.JobError, match=f"{key} only in its folders' names"):
        lockstep.sssp(folder, 1, workers=1)
    assert lockstep.sssp(folder, 1, columns=["src", "dst"], workers=1).to_dict() == {1: 0, 2: 1, 3: 2}


def test_a_prepared_graph_keeps_the_doubt_about_its_weights(tmp_path: Path) -> None:
    folder = partitioned(tmp_path / "edges", "day", [1, 2])
    graph = lockstep.prepare(folder, tmp_path / "graph", workers=1)
    again = lockstep.prepare(graph, tmp_path / "again", workers=1)
    assert lockstep.bfs(graph, 1, workers=1).to_dict() == {1: 0, 2: 1, 3: 2}
    for job in (
        lambda: lockstep.pagerank(graph, weighted=True, workers=1),
        lambda: lockstep.sssp(graph, 1, workers=1),
        lambda: lockstep.wcc(graph, min_weight=0.5, workers=1),
        lambda: lockstep.sssp(again, 1, workers=1),
    ):
        with pytest.raises(lockstep.JobError, match="day only in its folders' names"):
            job()
    chosen = lockstep.prepare(folder, tmp_path / "chosen", columns=["src", "dst"], workers=1)
    assert distances_unless_refused(Path(chosen)) == {1: 0, 2: 1, 3: 2}


@pytest.mark.parametrize(
    "names",
    [
        "ny_road_edges.csv ny_road_nodes.csv",
        "ny_road_edge_list.csv ny_road_nodes.csv",
        "ny_road_edges_1.csv ny_road_nodes.csv",
        "streets.csv allStreetNodesOfNewYork.csv",
        "edge.csv node-feat.csv",
        "wiki_links_edges.csv wiki_links_nodes.csv",
        "edges/0.csv nodes/0.csv",
        "edges/node1/0.csv nodes/node1/0.csv",
        "roads.csv link_nodes.csv",
        "roads_between_nodes.csv nodes.csv",
        "er_1000_nodes.e er_1000_nodes.v",
        "RoadList.csv NodeList.csv",
        "datagen-7_5-fb.e datagen-7_5-fb.v",
    ],
)
def test_a_list_of_vertices_is_refused_beside_the_edges_of_its_name(tmp_path: Path, names: str) -> None:
    edges, vertices = (tmp_path / name for name in names.split())
    for file in edges, vertices:
        file.parent.mkdir(parents=True, exist_ok=True)
    edges.write_text("1,2,5\n")
    vertices.write_text("1,40,73\n2,41,74\n")
    assert distances_unless_refused(edges) == {1: 0, 2: 5}
    for both in [edges, vertices], tmp_path:
        with pytest.raises(lockstep.JobError, match="seems to list vertices"):
            lockstep.wcc(both, workers=1)


@pytest.mark.parametrize(
    "names",
    [
        "node1/edges.csv edges/edges.csv",
        "edges-node1.csv late_edges/edges-node2.csv",
        "edge1/0.csv node1/0.csv",
        "roads.csv roads_to_new_nodes.csv",
        "edges.csv random_10k_nodes.csv",
    ],
)
def test_edges_without_a_header_may_be_named_after_nodes(tmp_path: Path, names: str) -> None:
    files = [tmp_path / name for name in names.split()]
    for source, file in enumerate(files, 1):
        file.parent.mkdir(exist_ok=True)
        file.write_text(f"{source},{source + 1},5\n")
    assert distances_unless_refused(files) == {1: 0, 2: 5, 3: 10}


def test_a_header_with_an_id_does_not_make_edges_of_vertices(tmp_path: Path) -> None:
    (tmp_path / "roads.csv").write_text("from,to\n1,2\n")
    (tmp_path / "nodes.csv").write_text("from,to\n1,3\n")
    assert distances_unless_refused(tmp_path) == {1: 0, 2: 1, 3: 1}
    for name in "id", "person":
        (tmp_path / "nodes.csv").write_text(f"{name},from,to\n1,1999,2004\n")
        with pytest.raises(lockstep.JobError, match="seems to list vertices"):
            lockstep.wcc(tmp_path, workers=1)


def test_a_gap_among_dasks_parts_is_a_loss_only_if_pyarrow_wrote_them(tmp_path: Path) -> None:
    parts = {tmp_path / f"part.{n}.parquet": polars.DataFrame({"src": [1], "dst": [n]}) for n in (0, 2)}
    for file, frame in parts.items():
        pq.write_table(frame.to_arrow(), file)
    assert distances_unless_refused(tmp_path) is None
    for file, frame in parts.items():
        frame.write_parquet(file)
    with pytest.warns(match="no part number 1"):
        assert distances_unless_refused(tmp_path) == {0: 1, 1: 0, 2: 1}
