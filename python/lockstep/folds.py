"""Aggregators and combiners: ways to merge many data into one."""

import operator
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import numpy

from .layout import BOOL, Layout

T = TypeVar("T")

UNORDERED = "min and max would keep or lose a NaN by the order of merging; test for it with math.isnan"


class Fold(Generic[T]):
    """Merges data of type `of` by `function`, which is associative and commutative and has this identity.

    It holds no data itself. As an aggregator it is a name for `Vertex.aggregate` and `Vertex.aggregated`.
    """

    def __init__(self, of: type[T], function: Callable[[T, T], T], identity: T) -> None:
        self.layout = Layout(of)
        self.function = function
        # A record with an order of its own, which only an uncompiled run accepts, is left to that.
        if function in (min, max) and self.layout.has_arrays:
            if self.layout.record:
                raise TypeError("a record with an array has no order; for its least or greatest write a Fold")
            self.function = least_items if function is min else greatest_items
        elif function in (min, max) and not (self.layout.record and has_its_own_order(of)):
            self.function = least if function is min else greatest
        self._identity = self.layout.convert(identity)

    @property
    def identity(self) -> T:
        """It is converted on each use, because the range of an id depends on the graph."""
        identity: T = self.layout.convert(self._identity)
        return identity

    def merge(self, earlier: T, later: T) -> T:
        merged: T = self.layout.convert(self.function(earlier, self.layout.convert(later)))
        return merged


class Sum(Fold[T]):
    """Arrays are added item by item, and records field by field."""

    def __init__(self, of: type[T]) -> None:
        if BOOL in (layout := Layout(of)).kinds:
            raise TypeError("a sum is of float or int; for others write a Fold")
        super().__init__(of, add_items if layout.record or layout.has_arrays else operator.add, layout.zero())


class Min(Fold[T]):
    """Records are ordered as tuples, and arrays go item by item. Its identity is the greatest datum."""

    def __init__(self, of: type[T]) -> None:
        super().__init__(of, min, Layout(of).zero())  # type: ignore[arg-type]

    @property
    def identity(self) -> T:
        greatest: T = self.layout.build(kind.item.kept_as().most for kind in self.layout.kinds)
        return greatest


class Max(Fold[T]):
    """Records are ordered as tuples, and arrays go item by item. Its identity is the least datum."""

    def __init__(self, of: type[T]) -> None:
        super().__init__(of, max, Layout(of).zero())  # type: ignore[arg-type]

    @property
    def identity(self) -> T:
        least: T = self.layout.build(kind.item.kept_as().least for kind in self.layout.kinds)
        return least


class Broadcast(Fold[T]):
    """What only the master step sets. It starts as zero, and lasts until it is set again."""

    def __init__(self, of: type[T]) -> None:
        super().__init__(of, keep, Layout(of).zero())


def has_its_own_order(record: type) -> bool:
    return any(
        getattr(record, it) is not getattr(tuple, it) for it in ("__lt__", "__le__", "__gt__", "__ge__")
    )


def least(earlier: Any, later: Any) -> Any:
    if later < earlier:
        return later
    if not later >= earlier:
        raise ValueError(UNORDERED)
    return earlier


def greatest(earlier: Any, later: Any) -> Any:
    if later > earlier:
        return later
    if not later <= earlier:
        raise ValueError(UNORDERED)
    return earlier


def add_items(earlier: Any, later: Any) -> Any:
    """Python's own numbers are added, so that integers do not wrap."""
    if isinstance(earlier, tuple):
        return type(earlier)(*map(add_items, earlier, later))
    return (
        earlier.astype(object) + later.astype(object)
        if isinstance(earlier, numpy.ndarray)
        else earlier + later
    )


def least_items(earlier: Any, later: Any) -> Any:
    return numpy.frompyfunc(least, 2, 1)(earlier, later)


def greatest_items(earlier: Any, later: Any) -> Any:
    return numpy.frompyfunc(greatest, 2, 1)(earlier, later)


ITEM_BY_ITEM: dict[Any, Callable[[Any, Any], Any]] = {
    add_items: operator.add,
    least_items: least,
    greatest_items: greatest,
}
"""What each of these does to a pair of numbers."""


def keep(earlier: T, _later: T) -> T:
    return earlier
