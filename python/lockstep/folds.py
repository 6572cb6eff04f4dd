"""Aggregators and combiners: ways to merge many data into one."""

import itertools
import operator
from collections.abc import Callable
from functools import cached_property, partial
from typing import Any, Generic, TypeVar

import numpy

from .datatypes import Number, Optional, Record, aggregated_type_of, datatype_of
from .layout import BOOL, Layout, layout_of

T = TypeVar("T")

UNORDERED = "min and max would keep or lose a NaN by the order of merging; test for it with math.isnan"


class Fold(Generic[T]):
    """Merges data of type `of` by `function`, which is associative and commutative and has this identity.

    It holds no data itself. As an aggregator it is a name for `Vertex.aggregate` and `Vertex.aggregated`.
    """

    def __init__(self, of: type[T], function: Callable[[T, T], T], identity: T) -> None:
        self.of, self.datatype, self.function = of, aggregated_type_of(of), function
        is_record, has_arrays = isinstance(self.datatype, Record), self.datatype.has_arrays()
        # A record with an order of its own, which only the interpreter accepts, is left to that.
        if function in (min, max) and has_arrays:
            if is_record:
                raise TypeError("a record with an array has no order; for its least or greatest write a Fold")
            self.function = least_items if function is min else greatest_items
        elif function in (min, max) and not (hasattr(of, "_fields") and has_its_own_order(of)):
            self.function = least if function is min else greatest
        self._identity = self.datatype.convert(identity)
        self._layout = layout_of(of)

    @property
    def layout(self) -> Layout:
        """Raises `TypeError` for a type that cannot be compiled."""
        return self._layout or Layout(self.of)

    @property
    def identity(self) -> T:
        """It is converted on each use, because the range of an id depends on the graph."""
        identity: T = self.datatype.convert(self._identity)
        return identity

    def takes(self, hint: Any) -> bool:
        return self.datatype in (aggregated_type_of(hint), Optional(datatype_of(hint)))

    def merge(self, earlier: T, later: T) -> T:
        return self.function(earlier, later)

    @cached_property
    def merger(self) -> Callable[[T, T], T]:
        """This does what `merge` does, with one call less unless a subclass has its own."""
        return self.function if getattr(self.merge, "__func__", None) is Fold.merge else self.merge


class Sum(Fold[T]):
    """Arrays are added item by item, and tuples field by field. Sets are united, dictionaries go by key."""

    def __init__(self, of: type[T]) -> None:
        datatype = datatype_of(of)
        if Number(BOOL) in datatype.walk():
            raise TypeError("a sum is of float or int; for others write a Fold")
        super().__init__(of, operator.add if isinstance(datatype, Number) else add_items, datatype.zero())


class Extreme(Fold[T]):
    """Its identity is the last datum in its order, or None for a type such as `str` that has none."""

    def __init__(self, of: Any, function: Any) -> None:
        self._is_min, self._has_last = function is min, True
        try:
            datatype_of(of).extreme(greatest=self._is_min)
        except TypeError:
            self._has_last = False
        if self._has_last:
            super().__init__(of, function, datatype_of(of).zero())
        else:
            super().__init__(of | None, partial(unless_none, least if self._is_min else greatest), None)  # type: ignore[arg-type]

    @property
    def identity(self) -> T:
        last: Any = self.datatype.extreme(greatest=self._is_min) if self._has_last else None
        return last


class Min(Extreme[T]):
    """Records are ordered as tuples, and arrays go item by item. Its identity is the greatest datum."""

    def __init__(self, of: type[T]) -> None:
        super().__init__(of, min)


class Max(Extreme[T]):
    """Records are ordered as tuples, and arrays go item by item. Its identity is the least datum."""

    def __init__(self, of: type[T]) -> None:
        super().__init__(of, max)


class Pairwise(Fold[T]):
    """A combiner that is given as a bare function. Only the interpreter does without an identity."""

    def __init__(self, of: Any, function: Callable[[T, T], T]) -> None:
        super().__init__(of | None, function, None)  # type: ignore[arg-type]

    @property
    def layout(self) -> Layout:
        raise TypeError("it has no identity; give Fold(type, function, identity)")


class Broadcast(Fold[T]):
    """What only the master step sets. It starts as zero, and lasts until it is set again."""

    def __init__(self, of: type[T]) -> None:
        super().__init__(of, keep, datatype_of(of).zero())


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


def unless_none(function: Callable[[Any, Any], Any], earlier: Any, later: Any) -> Any:
    return later if earlier is None else earlier if later is None else function(earlier, later)


def add_items(earlier: Any, later: Any) -> Any:
    """Python's own numbers are added, so that integers do not wrap. It may change `earlier`."""
    if isinstance(earlier, tuple):
        return tuple.__new__(type(earlier), itertools.starmap(add_items, zip(earlier, later, strict=True)))
    if isinstance(earlier, set | frozenset):
        earlier |= later
        return earlier
    if isinstance(earlier, dict):
        for key, item in later.items():
            earlier[key] = add_items(earlier[key], item) if key in earlier else item
        return earlier
    if isinstance(earlier, numpy.ndarray) and earlier.dtype != float:
        return earlier.astype(object) + later.astype(object)
    return later if earlier is None else earlier + later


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
