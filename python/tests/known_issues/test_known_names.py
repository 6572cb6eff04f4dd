"""Open bugs in judging an input by its names. Each test first shows the same call without its trigger."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_known_upkeep import demand, known

import lockstep

pytestmark = known("some-names-of-vertices-and-weights-go-unnoticed")


def distances_unless_refused(*inputs: Path) -> object:
    try:
        return lockstep.sssp(list(inputs), 1, workers=1).to_dict()
    except lockstep.JobError:
        return None


@pytest.mark.parametrize("name", ["ny_road_edge_list.csv", "ny_road_edges_1.csv"])
def test_a_list_of_vertices_is_refused_beside_its_edges(tmp_path: Path, name: str) -> None:
    (nodes := tmp_path / "ny_road_nodes.csv").write_text("1,40,73\n2,41,74\n")
    (edges := tmp_path / "ny_road_edges.csv").write_text("1,2,5\n")
    assert distances_unless_refused(edges, nodes) is None
    demand((found := distances_unless_refused(edges.rename(tmp_path / name), nodes)) is None, found)


@pytest.mark.parametrize("measure", ["travel_time", "duration"])
def test_a_weight_in_the_path_is_not_lost_for_its_unit(tmp_path: Path, measure: str) -> None:
    def distances(key: str) -> object:
        table = pa.table({"src": [1, 2], "dst": [2, 3], key: [5, 7]})
        pq.write_to_dataset(table, tmp_path / key, partition_cols=[key])
        return distances_unless_refused(tmp_path / key)

    assert distances(measure) is None
    demand((found := distances(f"{measure}_minute")) in (None, {1: 0, 2: 5, 3: 12}), found)
