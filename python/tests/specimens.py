"""Annotations, each with data that a conversion to it would spoil."""

import enum
import math
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, NamedTuple, TypedDict

import numpy
from numpy.typing import NDArray

from lockstep import VertexId


class Risk(enum.IntEnum):
    LOW = 1
    MEDIUM = 2
    HIGH = 3


class Health:
    def __init__(self, name):
        self.name = name


HEALTHY, SICK, UNSET = Health("healthy"), Health("sick"), object()
CONSTANTS = HEALTHY, SICK, UNSET, *Risk


@dataclass
class Visit:
    hops: int
    trail: list[VertexId] = field(default_factory=list)
    cost: float = math.inf
    is_seen = False

    def __post_init__(self):
        self.twice = 2 * self.hops + 1


@dataclass
class LateVisit(Visit):
    delay: int = 3


@dataclass(order=True, frozen=True)
class Bid:
    bidder: VertexId = field(compare=False)
    price: int


class Best(NamedTuple):
    score: float = -1.0
    rank: int = 7

    def __lt__(self, other):
        return tuple(self) > tuple(other)


class Route(NamedTuple):
    cost: float = math.inf
    stops: tuple[VertexId, ...] = ()


class Notes(TypedDict, total=False):
    cost: float
    by: VertexId


class Specimen(NamedTuple):
    annotation: Any
    start: Callable[[], Any] | None
    """This is None if the start has an id in it."""
    make: Callable[[int, Any], Any]
    """It is given a number and an id."""
    change: Callable[[Any, int], Any] = lambda datum, number: None
    is_ordered: bool = False
    """Whether `sorted` has one answer, if no two data were made of one number."""


def nothing():
    return None


def mark(visit, number):
    visit.is_seen, visit.cost = not visit.is_seen, number


def mix(hashes, number):
    hashes *= numpy.uint32(2654435761)


SPECIMENS = {
    "counter": Specimen(
        dict[str, int], dict, lambda n, _: Counter(str(n)), lambda it, n: it.update({"1": 2})
    ),
    "ordered": Specimen(
        dict[VertexId, float],
        dict,
        lambda n, id: OrderedDict({id: n}),
        lambda it, n: it.popitem() if it else 0,
    ),
    "defaults": Specimen(
        dict[int, list[int]], dict, lambda n, _: defaultdict(lambda: [n]), lambda it, n: it[n % 3].append(n)
    ),
    "shared rows": Specimen(
        list[list[int]], list, lambda n, _: [[n]] * 2, lambda it, n: it[0].append(n), True
    ),
    "vector": Specimen(list[float], list, lambda n, _: numpy.array([n, 1], "f4"), lambda it, n: it.sort()),
    "bounded": Specimen(list[int], list, lambda n, _: deque([n], 2), lambda it, n: it.append(n), True),
    "frozen": Specimen(set[VertexId], set, lambda n, id: frozenset({id})),
    "path": Specimen(list[VertexId], list, lambda n, id: (id,) * (n % 3), is_ordered=True),
    "hashes": Specimen(
        NDArray[numpy.uint32], lambda: numpy.zeros(0, "u4"), lambda n, _: numpy.array([n, 7], "u4"), mix
    ),
    "scalar": Specimen(numpy.uint8, numpy.uint8, lambda n, _: numpy.uint8(n % 256), is_ordered=True),
    "either": Specimen(int | float, int, lambda n, _: 2**60 + n if n % 2 else n / 2, is_ordered=True),
    "ints as floats": Specimen(tuple[float, str], lambda: (0.0, ""), lambda n, _: (n, "a"), is_ordered=True),
    "enum": Specimen(Risk, lambda: Risk.LOW, lambda n, _: Risk(1 + n % 3), is_ordered=True),
    "enum in a tuple": Specimen(
        tuple[Risk, int], lambda: (Risk.LOW, 0), lambda n, _: (Risk(1 + n % 3), n), is_ordered=True
    ),
    "dataclass": Specimen(Visit, lambda: Visit(0), lambda n, id: Visit(n, [id]), mark),
    "subclass": Specimen(Visit, lambda: Visit(0), lambda n, id: LateVisit(n, [id]), mark),
    "compared in part": Specimen(Bid, None, lambda n, id: Bid(id, -n), is_ordered=True),
    "own order": Specimen(Best, Best, lambda n, _: Best(float(n % 5), n), is_ordered=True),
    "named tuple": Specimen(Route, Route, lambda n, id: Route(n, (id,)), is_ordered=True),
    "typed dict": Specimen(
        Notes, dict, lambda n, id: {"by": id, "extra": n}, lambda it, n: it.setdefault("cost", n)
    ),
    "constant": Specimen(Any, nothing, lambda n, _: (HEALTHY, SICK, UNSET)[n % 3]),
    "constants within": Specimen(dict, dict, lambda n, id: {id: [SICK, UNSET, Visit]}),
    "decimal": Specimen(Decimal, nothing, lambda n, _: Decimal(n) / 8, is_ordered=True),
    "optional id": Specimen(VertexId | None, nothing, lambda n, id: id, is_ordered=True),
}


def shown(datum, seen=None):
    """Gives text that has each part's class and content, and says which parts are shared or constant."""
    seen = [] if seen is None else seen
    for name, objects in ("constant", CONSTANTS), ("shared", seen):
        if places := [nth for nth, it in enumerate(objects) if it is datum]:
            return f"{name} {places[0]}"
    if isinstance(datum, type):
        return f"class {datum is Visit}"
    if isinstance(datum, list | dict | deque | Visit):
        seen.append(datum)
    if isinstance(datum, set | frozenset):
        parts = sorted(datum)
    elif isinstance(datum, dict):
        parts = [*datum.items()]
    elif isinstance(datum, list | tuple | deque):
        parts = [*datum, getattr(datum, "maxlen", None)]
    elif hasattr(datum, "__dict__"):
        parts = sorted(vars(datum).items())
    else:
        return f"{type(datum).__name__} {datum!r}"
    return f"{type(datum).__name__}({', '.join(shown(it, seen) for it in parts)})"
