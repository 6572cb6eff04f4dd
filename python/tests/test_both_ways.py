"""Random programs give one answer when compiled, interpreted with a worker lost, and run in this process."""

import math
import os
import random
import runpy

import pytest

import lockstep

pytestmark = pytest.mark.interpreted
FIRST_SEED = int(os.environ.get("LOCKSTEP_SEED", 0))
HEAD = """\
import numpy, os, signal
from typing import NamedTuple
from lockstep import *

def lose_a_worker(mark):
    try:
        os.mkdir(mark)
    except FileExistsError:
        return
    with open(f"/proc/{os.getppid()}/stat") as executor:
        worker = int(executor.read().rpartition(")")[2].split()[1])
    os.kill(worker, signal.SIGKILL)
    signal.pause()
"""
NUMBERS = """
class State(NamedTuple):
    sum: int
    peer: VertexId

class Pair(NamedTuple):
    key: float
    sender: VertexId

total, least, step = Sum(int), Min(Pair), Broadcast(int)

def steer(master: Master):
    master.broadcast(step, (master.aggregated(step) + master.aggregated(total)) % 89)
    if master.superstep == 7:
        master.end_job()

@program(combiner={combiner}, master=steer, along_edge={along_edge})
def drawn(v: Vertex[State, {message}], messages, seed=0):
    {fault}
    x, peer = v.value.sum, v.value.peer if v.superstep else v.id
    for m in messages:
        x = (x * 31 + {number}) % 1009
    {statements}
    v.value = State(x % 1009, peer)
"""
MESSAGES = [
    ("int", "x - 500", "m", ["None", "sum", "min"], "lambda m, weight: m + int(weight)"),
    ("float", "x / 4 - 9", "int(m * 4)", ["None", "sum", "max"], "lambda m, weight: m * weight"),
    ("VertexId", "peer", "m % 101", ["None", "min", "max"], "None"),
    ("Pair", "Pair(x % 3 - 1.0, v.id)", "int(m.key) + m.sender % 101", ["None", "min"], "None"),
]
STATEMENTS = [
    "if x % 3: v.send_to_neighbours({message})",
    "if x % 4 == 0: v.send_to_neighbours({message})",
    "if x % 2: v.send_to_in_neighbours({message})",
    "v.send(peer, {message})",
    "if v.out_degree: peer = v.edges[v.randrange(v.out_degree)].target",
    "for e in v.in_edges: x = x * 3 % 1009 + e.source % 7 + int(e.weight)",
    "x += v.in_degree + v.vertex_count + v.id % 13",
    "v.request(peer)",
    "if v.response is not None: x += v.response.sum",
    "v.aggregate(total, x); x += v.aggregated(step)",
    "v.aggregate(least, Pair(x, v.id)); x += v.aggregated(least).sender % 5",
    "if x % 5 == 0 and v.out_degree: v.vote_to_halt()",
]
CHANGING = """
class Trail(NamedTuple):
    is_odd: bool
    counts: Array[int, 2]
    items: list[{item}]

class Counts(NamedTuple):
    counts: Array[int, 2]

class Note(NamedTuple):
    key: float
    items: list[{item}]

def trim(items, length):
    while len(items) > length:
        items.pop()

def digest(items):
    return sum(nth * (int(it) % 101) for nth, it in enumerate(items, 1))

@program(combiner={combiner})
def drawn(v: Vertex[{value}, {message}], messages, seed=0):
    {fault}
    x, peer, kept, counts = v.id % 7 + v.superstep, v.id, [{new}], numpy.array((1, 1))
    for m in messages:
        x = (x * 31 + digest({heard})) % 1009
        if x % 2: kept = {heard}
    {statements}
    trim({items}, 9)
    if v.superstep == 6:
        v.vote_to_halt()
"""
ITEMS = [
    ("VertexId", "v.id"),
    ("float", "(v.id % 5 - 2) * (0.0 if v.id % 3 else 1.5)"),
    ("int", "v.id % 9 - 4"),
]
VALUES = [
    ("list[{item}]", "v.value", "counts", "v.value = kept", "v.response"),
    (
        "Trail",
        "v.value.items",
        "v.value.counts",
        "v.value = Trail(x % 2 == 1, counts, kept)",
        "v.response.items",
    ),
    ("Counts", "kept", "v.value.counts", "v.value = Counts(counts)", "v.response.counts"),
]
NOTES = [
    ("list[{item}]", "m", "kept", "None"),
    ("Note", "m.items", "Note(x % 2 - 1, {items})", "None"),
    ("{item}", "[m]", "{new}", "None"),
    ("float", "[{new} for _ in range(int(m) % 3)]", "x % 8", "sum"),
]
CHANGES = [
    "if v.superstep < 6 and x % 3: v.send_to_neighbours({sent}); kept.append({new})",
    "{items}.append({new}); {counts}[x % 2] += x",
    "if x % 4: {assign}",
    "if v.superstep < 6 and x % 2: v.send_to_in_neighbours({sent})",
    "if v.superstep < 6: v.send(peer, {sent})",
    "if v.out_degree: peer = v.neighbours[v.randrange(v.out_degree)]",
    "if x % 5 == 0: kept = {items}; counts = {counts}",
    "if x % 7 == 0: kept = []",
    "kept.append({new}); counts += 3",
    "if {items}: {items}[0] = {new}",
    "{items}.sort(reverse=True)",
    "x += digest({items}) + int({counts}[0]) % 11",
    "v.request(peer); x += 0 if v.response is None else digest({response})",
]
NESTED = """
@program()
def drawn(v: Vertex[list[tuple[VertexId, {left}]], tuple[{left}, VertexId]], messages, data):
    {fault}
    v.value += [(sender, datum) for datum, sender in messages]
    if v.superstep < 4:
        v.send_to_neighbours((data[(v.id + v.superstep) % len(data)], v.id))
    else:
        v.vote_to_halt()
"""
FLOATS = [-math.inf, -0.0, 0.0, 2.5, math.nan]
LEAVES = {
    "int": [-(2**63), -1, 0, 2**40],
    "float": FLOATS,
    "str": ["", "a", "é", "ab"],
    "bool": [True, False],
}


def graph(draw):
    first = draw.choice([0, -40, 2**64 - 700])
    edges = {
        (first + draw.randrange(700), first + draw.randrange(draw.choice([20, 700]))) for _ in range(1500)
    }
    return [(source, target, draw.randint(1, 4)) for source, target in sorted(edges)]


def written(folder, template, *, fault, **parts):
    line = f"if v.superstep == 3: lose_a_worker({str(folder / 'lost')!r})" if fault else ""
    (file := folder / f"drawn_{fault}.py").write_text(HEAD + template.format(fault=line, **parts))
    return runpy.run_path(str(file))["drawn"]


def after_a_loss(program, edges, **parameters):
    options = {"compile": "never", "workers": 3, "checkpoint_every": 2}
    result = lockstep.local(threads=2).run(program, edges, **options, **parameters)
    assert result.report["attempt"] > 1 and not result.report["compiled"]
    return result


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 4))
def test_programs_of_numbers(seed, cluster, tmp_path):
    draw = random.Random(seed)
    kind, message, number, combiners, along_edge = MESSAGES[seed % len(MESSAGES)]
    statements = [STATEMENTS[0], *draw.sample(STATEMENTS[1:], 7)]
    parts = {
        "message": kind,
        "number": number,
        "combiner": draw.choice(combiners),
        "along_edge": draw.choice([along_edge, "None"]),
        "statements": "\n    ".join(draw.sample(statements, len(statements))).format(message=message),
    }
    sound, faulty = (written(tmp_path, NUMBERS, fault=it, **parts) for it in (False, True))
    edges = graph(draw)
    compiled, interpreted = cluster.run(sound, edges, compile="always"), after_a_loss(faulty, edges)
    expected = {vertex: it._asdict() for vertex, it in sound.run_uncompiled(edges).items()}
    assert compiled.to_dict() == expected
    assert interpreted.to_dict() == expected
    assert interpreted.aggregator_history == compiled.aggregator_history
    assert len(compiled.aggregator_history["total"]) == 8


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 6))
def test_programs_of_lists_and_arrays_that_change_in_place(seed, cluster, tmp_path):
    draw = random.Random(seed)
    parts = {
        **dict(zip(["item", "new"], ITEMS[seed // 2 % 3], strict=True)),
        **dict(zip(["value", "items", "counts", "assign", "response"], VALUES[seed % 3], strict=True)),
        **dict(zip(["message", "heard", "sent", "combiner"], NOTES[seed % 4], strict=True)),
        "statements": "\n    ".join(draw.sample([*CHANGES[:3], *draw.sample(CHANGES[3:], 7)], 10)),
    }
    for _ in range(2):
        parts = {name: text.format(**parts) for name, text in parts.items()}
    sound, faulty = (written(tmp_path, CHANGING, fault=it, **parts) for it in (False, True))
    edges = graph(draw)
    results = cluster.run(sound, edges, compile="always"), after_a_loss(faulty, edges)
    compiled, interpreted = (result.to_arrow().sort_by("id") for result in results)
    assert compiled.schema == interpreted.schema
    assert [*map(repr, compiled.to_pylist())] == [*map(repr, interpreted.to_pylist())]


def nested_type(draw, depth):
    """Gives an annotation, and a function that draws a datum and says how Arrow gives it back."""
    shape = draw.choice(["list", "tuple", "dict", "optional"] if depth else list(LEAVES))
    if shape in LEAVES:
        return shape, lambda: (draw.choice(LEAVES[shape]),) * 2
    (one, make), (other, make_other) = (nested_type(draw, draw.randrange(depth)) for _ in range(2))

    def items():
        return [make() for _ in range(draw.randrange(3))]

    def pair():
        both = make(), make_other()
        return tuple(it[0] for it in both), {"_1": both[0][1], "_2": both[1][1]}

    def split(pairs, join):
        return tuple(join(it[side] for it in pairs) for side in (0, 1))

    return {
        "list": (f"list[{one}]", lambda: split(items(), list)),
        "tuple": (f"tuple[{one}, {other}]", pair),
        "dict": (f"dict[int, {one}]", lambda: split(items(), lambda it: dict(enumerate(it)))),
        "optional": (f"{one} | None", lambda: draw.choice([(None, None), make()])),
    }[shape]


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 4))
def test_programs_of_nested_data(seed, tmp_path):
    draw = random.Random(seed)
    annotation, make = nested_type(draw, 4)
    data, in_arrow = zip(*(make() for _ in range(7)), strict=True)
    sound, faulty = (written(tmp_path, NESTED, fault=it, left=annotation) for it in (False, True))
    edges, spelling = graph(draw), dict(zip(map(repr, data), in_arrow, strict=True))
    plain, found = sound.run_uncompiled(edges, data=data), after_a_loss(faulty, edges, data=data).to_dict()
    assert sum(map(len, found.values())) == 4 * len(edges)
    for vertex, heard in plain.items():
        assert repr(found[vertex]) == repr([{"_1": it, "_2": spelling[repr(datum)]} for it, datum in heard])
