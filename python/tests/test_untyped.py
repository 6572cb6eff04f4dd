"""Values whose annotations give no type, which the output has as JSON."""

import enum
import json
import math
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from fractions import Fraction
from typing import Any, NamedTuple

import numpy
import pyarrow as pa
import pytest
from test_interpreter import CHAIN, rows_in, run_file

from lockstep import UsageError, Vertex, program

pytestmark = pytest.mark.interpreted


class Side(enum.IntEnum):
    LEFT = 1


class Step(NamedTuple):
    to: int
    side: Side


class Node:
    def __init__(self) -> None:
        self.root, self.size = self, 1


KEPT_AND_WRITTEN = [
    (None, None),
    (2**70, 2**70),
    ('é\0"', 'é\0"'),
    ({"a": [True, -math.inf]}, {"a": [True, -math.inf]}),
    ({1: {(2, "b"): None}, "1": 0}, {1: {(2, "b"): None}, "1": 0}),
    ({"$map": []}, {"$map": []}),
    ({8, 1}, [1, 8]),
    (deque([Step(1, Side.LEFT)]), [{"to": 1, "side": "LEFT"}]),
    ((numpy.eye(2, dtype=int), numpy.float32(0.5)), [[[1, 0], [0, 1]], 0.5]),
    ([b"\xff", Fraction(1, 3)], ["ff", "1/3"]),
    (Node(), {"root": None, "size": 1}),
]


def test_a_program_without_annotations_keeps_any_object(cluster):
    @program
    def keeping(v, messages, data):
        if v.superstep == 0:
            assert v.value is None
            v.send(v.id, data[v.id])
        elif v.superstep == 1:
            v.value = messages[0]
        else:
            assert type(v.value) is type(data[v.id])
            v.vote_to_halt()

    data, written = zip(*KEPT_AND_WRITTEN, strict=True)
    result = cluster.run(keeping, [(0, it) for it in range(len(data))], data=data)
    assert result.to_dict() == dict(enumerate(written))
    assert result.schema.field("value").type == pa.json_()
    assert json.loads(result.to_pandas().set_index("id")["value"][6]) == [1, 8]
    assert result.to_polars().height == len(data)
    with pytest.raises(UsageError, match="has no order"):
        result.top()


@pytest.mark.parametrize(("combiner", "merged"), [(sum, 3), (min, 1), (max, 2)])
def test_messages_without_a_type_are_combined(combiner, merged, cluster):
    @program(combiner=combiner)
    def merging(v: Vertex, messages):
        v.value = messages
        if v.superstep == 0:
            v.send_to_neighbours(v.id)
        v.vote_to_halt()

    assert cluster.run(merging, [(1, 3), (2, 3)]).to_dict() == {1: [], 2: [], 3: [merged]}


@dataclass
class Notes:
    latest: deque = field(default_factory=lambda: deque(maxlen=2))
    least: defaultdict = field(default_factory=lambda: defaultdict(lambda: 99))
    counts: Counter = field(default_factory=Counter)
    rounds: dict[int, list] = field(default_factory=dict)
    pairs: list[tuple[int, Any]] = field(default_factory=list)
    first: set | None = None


@pytest.mark.parametrize(("one", "other"), [(-1, 5), (2**64 - 1, 5), ('"é"', "b")])
def test_fields_without_types_keep_their_classes_and_their_ids(one, other, cluster):
    @program
    def noting(v: Vertex[Notes, tuple], messages):
        for sender, step in messages:
            v.value.latest.append(step)
            v.value.least[sender, step > 0] += 1
            v.value.counts[sender] += 1
            v.value.rounds[step] = [sender]
            v.value.pairs, v.value.first = [(step, sender)], v.value.first or {sender}
        if v.superstep < 3:
            v.send_to_neighbours((v.id, v.superstep))
        else:
            v.vote_to_halt()

    assert cluster.run(noting, [(one, other)]).to_dict() == {
        one: {"latest": [], "least": {}, "counts": {}, "rounds": {}, "pairs": [], "first": None},
        other: {
            "latest": [1, 2],
            "least": {(one, False): 100, (one, True): 101},
            "counts": {one: 3},
            "rounds": {step: [one] for step in range(3)},
            "pairs": [{"_1": 2, "_2": one}],
            "first": [one],
        },
    }
    assert noting.run_uncompiled([(one, other)])[other].counts == Counter({one: 3})


def test_text_has_the_json(tmp_path):
    source = "@program\ndef own(v: Vertex[dict, int], messages):\n"
    source += "    v.value[v.id] = v.out_degree\n    v.vote_to_halt()\n"
    done = run_file(tmp_path, source, "--ids", "string")
    assert rows_in(tmp_path) == [f'{it}\t"{{""{it}"":{int(it < 3)}}}"' for it in (1, 2, 3)], done.stderr


@pytest.mark.parametrize(
    ("kind", "make", "change", "expected"),
    [
        (deque[int], lambda: deque(maxlen=2), lambda it: it.extend([1, 2, 3]), [2, 3]),
        (defaultdict[int, float], lambda: defaultdict(lambda: math.inf), lambda it: it[7], {7: math.inf}),
    ],
)
def test_a_value_keeps_its_bound_or_its_default(kind, make, change, expected, cluster):
    @program
    def keeping(v: Vertex[kind, int], messages):
        if v.superstep == 0:
            v.value = make()
        else:
            change(v.value)
            v.vote_to_halt()

    assert cluster.run(keeping, CHAIN).to_dict()[1] == expected
