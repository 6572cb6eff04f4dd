"""A result keeps every id exact in a DataFrame, whatever nulls stand beside it."""

from typing import NamedTuple

import pandas
import pyarrow as pa
import pytest

import lockstep
from lockstep import Vertex, VertexId, program


class Family(NamedTuple):
    parent: VertexId | None
    line: list[VertexId | None]
    pair: tuple[VertexId | None, int]


@program
def families(vertex: Vertex[Family | None, VertexId], messages):
    parent = messages[0] if vertex.superstep else None
    vertex.value = Family(parent, [parent, vertex.id], (parent, 1))
    if vertex.superstep == 0:
        vertex.send_to_neighbours(vertex.id)
    vertex.vote_to_halt()


@program
def parents(vertex: Vertex[VertexId | None, VertexId], messages):
    vertex.value = messages[0] if vertex.superstep else None
    if vertex.superstep == 0:
        vertex.send_to_neighbours(vertex.id)
    vertex.vote_to_halt()


@pytest.mark.parametrize(("root", "kind"), [(-(2**60) - 1, "Int64"), (2**63 + 1, "UInt64")])
def test_ids_beside_a_null_are_not_rounded(root, kind):
    child = root + 2
    edges = pa.table({"src": pa.array([root], kind.lower()), "dst": pa.array([child], kind.lower())})

    result = lockstep.run(parents, edges, workers=1, compile="never")
    column = result.to_pandas().set_index("id")["value"]
    assert column.dtype == kind and column[root] is pandas.NA and int(column[child]) == root
    assert dict(result.to_polars().rows()) == {root: None, child: root}

    result = lockstep.run(families, edges, workers=1, compile="never")
    for rows in dict(result.to_pandas().to_numpy(object)), dict(result.to_polars().rows()):
        assert [rows[it]["parent"] for it in (root, child)] == [None, root]
        assert [list(rows[it]["line"]) for it in (root, child)] == [[None, root], [root, child]]
        assert [list(rows[it]["pair"].values()) for it in (root, child)] == [[None, 1], [root, 1]]
