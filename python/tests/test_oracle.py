"""The engine, `run_uncompiled` and compiled code give what a plain loop over real objects gives."""

import math
import os
import random
import signal
from collections import Counter
from typing import NamedTuple

import numpy
import pytest
from oracle import Oracle
from specimens import CONSTANTS, SPECIMENS, shown

import lockstep
from lockstep import Array, Max, Min, Sum, Vertex, VertexId, program

pytestmark = pytest.mark.interpreted
FIRST_SEED = int(os.environ.get("LOCKSTEP_SEED", 0))
IDS = {
    "numbers": lambda nth: 2**63 + 7 * nth if nth % 2 else nth,
    "signed": lambda nth: nth - 5,
    "strings": lambda nth: f"{nth * 7}é"[: 2 + nth % 2],
    "bytes": lambda nth: bytes([nth * 23]) * (1 + nth % 2),
}
LAST_SUPERSTEP = 4


def graph_of(draw, kind):
    ends = [(nth, draw.randrange(12)) for nth in range(12) for _ in range(draw.randrange(4))] + [(0, 1)]
    return [(IDS[kind](source), IDS[kind](target), float(draw.randrange(1, 4))) for source, target in ends]


def lose_a_worker(mark):
    try:
        os.mkdir(mark)
    except FileExistsError:
        return
    with open(f"/proc/{os.getppid()}/stat") as executor:
        worker = int(executor.read().rpartition(")")[2].split()[1])
    os.kill(worker, signal.SIGKILL)
    signal.pause()


class Trial:
    """A drawn program, whose calls write all that they see to a file."""

    def __init__(self, seed, kind):
        draw, names = random.Random(seed), sorted(SPECIMENS)
        # Any run of as many seeds as there are specimens has each as a value, and each as a message.
        value, message = (SPECIMENS[names[nth % len(names)]] for nth in (seed, seed + 1 + seed // len(names)))
        item = draw.choice([it for name, it in SPECIMENS.items() if it.is_ordered and name != "optional id"])
        combine = draw.choice([None, None, min]) if message.is_ordered else None
        self.edges = graph_of(draw, kind)
        places = {it: nth for nth, it in enumerate(sorted({end for it in self.edges for end in it[:2]}))}
        least, tally, offset = Min(item.annotation), Sum(dict[VertexId, int]), draw.randrange(1000)
        has_start, is_ordered, make_message, make_item = (
            value.start,
            message.is_ordered,
            message.make,
            item.make,
        )

        @program(combiner=combine)
        def observe(v: Vertex[value.annotation, message.annotation], messages, file: str, mark=""):
            if mark and v.superstep == 3:
                lose_a_worker(mark)
            number = offset + 17 * places[v.id] + v.superstep
            heard = [shown(it) for it in messages]
            seen = [v.id, v.superstep, heard if is_ordered else sorted(heard), shown(v.response)]
            seen += [shown(v.value)] if v.superstep or has_start else []
            seen += [shown(v.aggregated(least)), sorted(v.aggregated(tally).items())] if v.superstep else []
            with open(file, "a") as lines:
                lines.write(f"{seen}\n")
            if v.superstep == 0 or number % 5 == 0:
                v.value = make(number, v.id)
            else:
                change(v.value, number)
            if v.superstep == LAST_SUPERSTEP:
                return v.vote_to_halt()
            v.send_to_neighbours(make_message(number, v.id))
            v.request(max(v.neighbours, default=v.id))
            v.aggregate(least, make_item(number, v.id))
            v.aggregate(tally, Counter(v.neighbours))

        make, change, self.program = value.make, value.change, observe
        folds = {least: (min, None), tally: (lambda one, other: one + other, {})}
        self.oracle = Oracle(
            self.edges, value.start or tuple, combine=combine, folds=folds, constants=CONSTANTS
        )

    def check(self, folder, run):
        """A call that is made again after a loss must see the same again."""
        self.oracle.run(self.program.function, file=str(folder / "expected"))
        result = run(file=str(folder / "found"))
        found, expected = (sorted({*(folder / it).read_text().splitlines()}) for it in ("found", "expected"))
        assert len(expected) == len(self.oracle.values) * (LAST_SUPERSTEP + 1)
        assert found == expected
        return result


@pytest.mark.parametrize("kind", IDS)
@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + 2 * len(SPECIMENS)))
def test_an_uncompiled_run_keeps_a_programs_objects(seed, kind, tmp_path):
    trial = Trial(seed, kind)
    values = trial.check(tmp_path, lambda file: trial.program.run_uncompiled(trial.edges, file=file))
    assert {vertex: shown(it) for vertex, it in values.items()} == {
        vertex: shown(it) for vertex, it in trial.oracle.values.items()
    }


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + len(SPECIMENS)))
def test_the_engine_keeps_a_programs_objects_through_a_loss(seed, tmp_path):
    trial = Trial(seed, [*IDS][seed % len(IDS)])
    options = {"workers": 3, "checkpoint_every": 2, "compile": "never", "mark": str(tmp_path / "lost")}
    client = lockstep.local(threads=1)
    result = trial.check(tmp_path, lambda file: client.run(trial.program, trial.edges, file=file, **options))
    assert result.report["attempt"] > 1


class Offer(NamedTuple):
    cost: float
    sender: VertexId


class State(NamedTuple):
    parent: VertexId
    cost: float = math.inf
    found_in: int = -1
    is_open: bool = True
    loads: Array[float, 2] = numpy.array([1.0, -2.0])


class Trail(NamedTuple):
    length: int = 3
    steps: list[int] = []


reached, farthest = Sum(int), Max(float)


def search(v: Vertex[State, Offer], messages, source: VertexId):
    best = Offer(0.0 if v.id == source else math.inf, v.id)
    for offer in messages:
        best = min(best, offer)
    if v.superstep == 0:
        v.value = v.value._replace(parent=v.id)
    if best.cost < v.value.cost:
        loads = v.value.loads * 2 + v.aggregated(reached) + max(v.aggregated(farthest), 0)
        v.value = State(best.sender, best.cost, v.superstep, not v.value.is_open, loads)
        v.aggregate(reached, 1)
        v.aggregate(farthest, best.cost)
        for edge in v.edges:
            v.send(edge.target, Offer(best.cost + edge.weight, v.id))
    v.vote_to_halt()


def trail(v: Vertex[Trail, int], messages, source: VertexId):
    for length in messages:
        v.value.steps.append(length)
    v.value = Trail(v.value.length * 2 + (v.id == source), v.value.steps)
    if v.superstep < 3:
        v.send_to_neighbours(v.value.length + v.out_degree)
    v.vote_to_halt()


def fields_of(values):
    records = {vertex: it if isinstance(it, dict) else it._asdict() for vertex, it in values.items()}
    listed = lambda it: it.tolist() if isinstance(it, numpy.ndarray) else it  # noqa: E731
    return {vertex: {name: listed(it) for name, it in record.items()} for vertex, record in records.items()}


@pytest.mark.parametrize("kind", IDS)
@pytest.mark.parametrize(
    ("function", "combine", "start"),
    [
        (search, min, lambda: State(None)),
        (search, None, lambda: State(None)),
        (trail, None, lambda: Trail(3, [])),
    ],
)
def test_compiled_code_and_the_interpreter_start_from_a_records_defaults(
    function, combine, start, kind, cluster
):
    decorated, draw = program(combiner=combine)(function), random.Random(FIRST_SEED)
    folds = {reached: (lambda one, other: one + other, 0), farthest: (max, -math.inf)}
    for _ in range(2):
        edges, source = graph_of(draw, kind), IDS[kind](0)
        expected = fields_of(Oracle(edges, start, combine=combine, folds=folds).run(function, source=source))
        assert fields_of(decorated.run_uncompiled(edges, source=source)) == expected
        for mode in "always", "never":
            assert fields_of(cluster.run(decorated, edges, source=source, compile=mode).to_dict()) == expected
