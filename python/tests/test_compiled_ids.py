"""Among string ids a program is compiled only if it cannot tell their numbers from their text."""

import runpy
from pathlib import Path

import pytest

import lockstep
from lockstep import UsageError

pytestmark = pytest.mark.interpreted
EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
# Their numbers are 0 to 3, in this order.
IDS = "1", "10", "2", "30"
EDGES = [("1", "10"), ("10", "2"), ("2", "1"), ("30", "2")]
SOURCE = """
import math, numpy
from collections import Counter
from typing import NamedTuple
from lockstep import *

class State(NamedTuple):
    number: float
    peer: VertexId = 0

def better(one, other):
    return one if one.number > other.number else other

least, most, chosen = Min(VertexId), Max(VertexId), Broadcast(VertexId)
best = Fold(State, better, State(-math.inf, 0))

@program
def using(v: Vertex[State, VertexId], messages, source={source}):
    v.vote_to_halt()
    if v.superstep == 0:
        v.value = State({number}, {peer})
        v.send_to_neighbours(v.id)
        v.aggregate(best, State(v.out_degree + (v.id == source), v.id))
    else:
        v.value = State(v.value.number, min(messages) if v.id == source else v.value.peer)
"""


def written(folder, number="0", peer="v.id", source="0"):
    (file := folder / "using.py").write_text(SOURCE.format(number=number, peer=peer, source=source))
    return runpy.run_path(str(file))["using"]


def values(result):
    return {id: tuple(it.values()) for id, it in result.to_dict().items()}


@pytest.mark.parametrize(
    ("number", "expected"),
    [
        ("bool(v.id)", [1, 1, 1, 1]),
        ("int(v.id)", [1, 10, 2, 30]),
        ("float(v.neighbours[0])", [10, 2, 1, 2]),
        ("v.id == 2", [0, 0, 0, 0]),
        ("v.id in (0, 1)", [0, 0, 0, 0]),
        ("int(v.id * 2)", [11, 1010, 22, 3030]),
        ("len({v.id, 0})", [2, 2, 2, 2]),
        ("(v.id or source) == source", [0, 0, 1, 0]),
        ("v.value.peer == 0", [1, 1, 1, 1]),
    ],
)
def test_code_that_would_tell_is_interpreted(number, expected, cluster, tmp_path):
    using = written(tmp_path, number)
    result = cluster.run(using, EDGES, source="2")
    assert not result.report["compiled"]
    assert [values(result)[it][0] for it in IDS] == expected
    assert values(result) == using.run_uncompiled(EDGES, source="2")


def test_such_code_still_compiles_for_numbers_and_is_refused_for_strings_if_it_must(cluster, tmp_path):
    using = written(tmp_path, "v.id % 7")
    numbered = cluster.run(using, [(int(a), int(b)) for a, b in EDGES], source=2)
    assert numbered.report["compiled"] and values(numbered)[30] == (2, 30)
    using.compile(tmp_path / "using.so")
    for program, options in (using, {"compile": "always"}), (tmp_path / "using.so", {}):
        with pytest.raises(UsageError, match="using.py, line 21: it takes an id for a number"):
            cluster.run(program, EDGES, source="2", **options)


def test_the_command_chooses_by_the_ids_of_a_file(cluster, tmp_path):
    written(tmp_path, "int(v.id)")
    (edges := tmp_path / "edges.tsv").write_text("".join(f"{a}\t{b}\n" for a, b in EDGES))
    for ids in "number", "string":
        result = cluster.run(tmp_path / "using.py", edges, ids=ids, header=False, source="2")
        assert result.report["compiled"] == (ids == "number")
        assert all(number == int(id) for id, (number, _) in values(result).items())


@pytest.mark.parametrize(
    ("number", "peer"),
    [
        ("v.id < v.neighbours[0]", "max(v.id, v.neighbours[0])"),
        ("len({v.id, source} ) + Counter([v.id, source])[source]", "sorted([source, v.id])[0]"),
        ("(1.0, v.id) in [(1.0, source)]", "{v.id: source}.get(source, v.id)"),
        ("v.aggregated(most) == v.id or v.aggregated(chosen) == v.id", "min(v.aggregated(least), v.id)"),
        ("v.value.peer == v.id or v.aggregated(best).peer == v.id", "v.id"),
        ("(numpy.full(2, source)[1] == v.id) + (source in numpy.array([v.id]))", "v.id"),
        ("v.random()", "v.aggregated(chosen)"),
    ],
)
def test_code_that_keeps_and_compares_ids_is_compiled_and_agrees(number, peer, cluster, tmp_path):
    using = written(tmp_path, number, peer)
    compiled, interpreted = (cluster.run(using, EDGES, source="1", compile=it) for it in ("always", "never"))
    assert values(compiled) == values(interpreted) == using.run_uncompiled(EDGES, source="1")
    assert compiled.aggregator_history == interpreted.aggregator_history


def test_arrays_of_ids_are_compiled_for_strings_and_hold_numpys_numbers_otherwise(cluster, tmp_path):
    walking = runpy.run_path(str(EXAMPLES / "random_walks.py"))["random_walks"]
    expected = {id: it.walk.tolist() for id, it in walking.run_uncompiled(EDGES).items()}
    assert expected["30"][:5] == ["30", "2", "1", "10", "2"]
    assert all(cluster.run(walking, EDGES, compile=it).to_dict() == expected for it in ("always", "never"))
    # The sum of two of NumPy's bools is a bool.
    using = written(tmp_path, "int((numpy.full(2, v.id)[0] == v.id) + (numpy.full(2, v.id)[1] == v.id))")
    for one, other, number in (1, 2, 1), ("a", "b", 2):
        result = cluster.run(using, [(one, other)], source=one, compile="always")
        assert values(result) == using.run_uncompiled([(one, other)], source=one)
        assert values(result)[one] == (number, one)


def test_an_id_that_is_never_set_is_empty_and_not_the_first_string(cluster):
    @lockstep.program
    def parents(v: lockstep.Vertex[lockstep.VertexId, lockstep.VertexId], messages):
        if v.superstep == 0:
            v.send_to_neighbours(v.id)
        v.value = max(v.value, max(messages, default=v.value))
        v.vote_to_halt()

    for a, b in ("a", "b"), (b"a", b"b"):
        expected = {a: b, b: a[:0]}
        assert parents.run_uncompiled([(b, a)]) == expected
        assert all(
            cluster.run(parents, [(b, a)], compile=it).to_dict() == expected for it in ("always", "never")
        )


@pytest.mark.parametrize("mode", ["always", "never"])
def test_a_default_that_is_a_number_names_no_string(mode, cluster, tmp_path):
    with pytest.raises(lockstep.JobError, match="--source has a number for its default"):
        cluster.run(written(tmp_path), EDGES, compile=mode)


@pytest.mark.parametrize(
    ("name", "given"), [("pagerank", {}), ("wcc", {}), ("kcore", {}), ("sssp", {"source": "30"})]
)
def test_the_examples_compile_for_string_ids(name, given, cluster):
    found = cluster.run(EXAMPLES / f"{name}.py", EDGES, compile="always", **given).to_dict()
    found = {id: it["core"] if name == "kcore" else it for id, it in found.items()}
    assert found == pytest.approx(getattr(cluster, name)(EDGES, **given).to_dict())
