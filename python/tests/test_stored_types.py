"""Ids and weights keep their types in a prepared graph, and from an output to the next job."""

from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lockstep
from lockstep import Vertex, VertexId, program


def test_a_prepared_graph_keeps_its_kind_of_ids_and_its_type_of_weights(
    cluster: lockstep.Connection, tmp_path: Path
) -> None:
    pairs = {"src": [b"a", b"c"], "dst": [b"b", b"d"], "weight": pa.array([0.95, 0.5], pa.float32())}
    pq.write_table(pa.table(pairs), file := tmp_path / "pairs.parquet")
    graph = tmp_path / "graph"
    cluster.prepare(file, graph, ids="binary")
    labels = cluster.wcc(str(graph), ids="binary", min_weight=0.95).to_dict()
    assert labels == {b"a": b"a", b"b": b"a", b"c": b"c", b"d": b"d"}
    with pytest.raises(lockstep.Error, match="raw bytes"):
        cluster.wcc(str(graph), ids="string")


def test_a_number_does_not_pass_for_a_string_id_as_an_initial_value(
    cluster: lockstep.Connection, tmp_path: Path
) -> None:
    @program()
    def labels(vertex: Vertex[VertexId, int], messages):
        vertex.value = vertex.id if vertex.initial is None else vertex.initial
        vertex.vote_to_halt()

    (file := tmp_path / "labels.csv").write_text("id,value\n1,1\n")
    with pytest.raises(lockstep.Error, match="would name other vertices"):
        cluster.run(labels, [("1", "2")], initial=file)


def test_a_prepared_graph_of_numbers_takes_earlier_labels(
    cluster: lockstep.Connection, tmp_path: Path
) -> None:
    graph = cluster.prepare([(2, 3)], tmp_path / "graph")
    assert cluster.wcc(graph, initial={-1: -1, 2: -1}).to_dict() == {-1: -1, 2: -1, 3: -1}


@pytest.mark.parametrize("spelt", [str, str.encode])
def test_a_prepared_graph_takes_earlier_labels_as_its_edges_do(
    spelt: Callable[[str], object], cluster: lockstep.Connection, tmp_path: Path
) -> None:
    edges = [(spelt(f"v{it}"), spelt(f"v{it // 7 * 7}")) for it in range(0, 3000, 2)]
    earlier = {spelt(f"v{it}"): spelt(f"v{it // 12 * 12}") for it in range(0, 3000, 3)}
    lone = [spelt("alone")]
    graph = cluster.prepare(edges, tmp_path / "graph", vertices=lone)
    labels = cluster.wcc(graph, initial=earlier).to_dict()
    assert labels == cluster.wcc(edges, vertices=lone, initial=earlier).to_dict()


def test_an_output_that_has_lost_a_part_is_no_input(cluster: lockstep.Connection, tmp_path: Path) -> None:
    edges, output = [(it, it + 1) for it in range(3000)], tmp_path / "labels"
    cluster.wcc(edges, output=output)
    assert len(cluster.wcc(edges, initial=output)) == 3001
    min(output.glob("part-*")).unlink()
    with pytest.raises(lockstep.JobError, match="not those that its job wrote"):
        cluster.wcc(edges, initial=output)
