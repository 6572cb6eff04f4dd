"""The types of values, messages and aggregators: a number, or a `NamedTuple` of numbers.

Each number is kept in a word of 8 bytes. An integer that does not fit its word is an error, and never wraps.
"""

import math
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from numbers import Integral, Real
from typing import Annotated, Any, TypeAlias, get_type_hints

import numpy

VertexId: TypeAlias = Annotated[int, "vertex id"]
"""An `int` from 0 to 2**64 - 1, or from -2**63 to 2**63 - 1 if the graph has a negative id.

A plain `int` is always kept from -2**63 to 2**63 - 1.
"""

MAX_WORDS = 8


@dataclass(frozen=True)
class Word:
    name: str
    python: type
    native: str
    least: float
    most: float

    def kept_as(self) -> "Word":
        """The word whose range and native type this one has. For an id, that depends on the graph."""
        return _id_word.get() if self is ID else self

    def convert(self, number: Any) -> Any:
        number = bool(number) if isinstance(number, numpy.bool_) else number
        accepted: Any = {float: Real, int: Integral, bool: bool}[self.python]
        if not isinstance(number, accepted):
            raise TypeError(f"expected {self.name}, found {type(number).__name__}")
        if self.python is int and not self.kept_as().least <= number <= self.kept_as().most:
            raise OverflowError(f"{number} {self.kept_as().out_of_range}")
        return self.python(number)

    @property
    def out_of_range(self) -> str:
        return f"does not fit in {self.name}, which is kept from {self.least} to {self.most}"

    def bits(self, number: Any) -> int:
        return int.from_bytes(struct.pack(">d", number)) if self.python is float else int(number) % 2**64


FLOAT = Word("float", float, "f64", -math.inf, math.inf)
INT = Word("int", int, "i64", -(2**63), 2**63 - 1)
ID = Word("VertexId", int, "u64", -(2**63), 2**64 - 1)
UNSIGNED_ID = Word("VertexId", int, "u64", 0, 2**64 - 1)
SIGNED_ID = Word("VertexId", int, "i64", -(2**63), 2**63 - 1)
BOOL = Word("bool", bool, "u64", False, True)
WORDS: dict[Any, Word] = {float: FLOAT, int: INT, VertexId: ID, bool: BOOL}

_id_word = ContextVar("id_word", default=ID)


@contextmanager
def ids_of_graph(*, signed: bool) -> Iterator[None]:
    """Keeps ids as a graph with or without a negative one does. Outside this, an id may be of either kind."""
    token = _id_word.set(SIGNED_ID if signed else UNSIGNED_ID)
    try:
        yield
    finally:
        _id_word.reset(token)


class Layout:
    """The words of one type."""

    def __init__(self, hint: Any) -> None:
        self.record: Any = hint if hasattr(hint, "_fields") else None
        hints = get_type_hints(hint, include_extras=True) if self.record else {"value": hint}
        if not hints or not all(field in WORDS for field in hints.values()):
            raise TypeError(f"{hint!r} is not float, int, VertexId, bool or a NamedTuple of those")
        if len(hints) > MAX_WORDS:
            raise TypeError(f"{hint.__name__} has {len(hints)} fields, and a record has at most {MAX_WORDS}")
        self.names = list(hints)
        self.words = [WORDS[field] for field in hints.values()]

    def build(self, numbers: Iterable[Any]) -> Any:
        fields = [word.convert(number) for word, number in zip(self.words, numbers, strict=True)]
        return self.record(*fields) if self.record else fields[0]

    def fields(self, datum: Any) -> tuple[Any, ...]:
        if self.record and not isinstance(datum, self.record):
            raise TypeError(f"expected {self.record.__name__}, found {type(datum).__name__}")
        return tuple(datum) if self.record else (datum,)

    def convert(self, datum: Any) -> Any:
        """What `datum` becomes when it is kept as this type."""
        return self.build(self.fields(datum))

    def with_ids(self, datum: Any, name: Callable[[int], Any]) -> Any:
        """Gives `datum` with what `name` makes of each id in it."""
        fields = [
            name(it) if word is ID else it for word, it in zip(self.words, self.fields(datum), strict=True)
        ]
        return self.record(*fields) if self.record else fields[0]

    def zero(self) -> Any:
        return self.build(word.python() for word in self.words)

    def order(self, datum: Any) -> list[tuple[Any, ...]]:
        """The key by which messages are sorted: as Python sorts, with -0.0 before 0.0 and NaN last."""
        return [(1,) if math.isnan(it) else (0, it, math.copysign(1, it)) for it in self.fields(datum)]

    def bits(self, datum: Any) -> list[int]:
        return [word.bits(number) for word, number in zip(self.words, self.fields(datum), strict=True)]
