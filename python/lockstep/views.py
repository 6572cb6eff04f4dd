"""Keeps the arrays of one object that share memory, such as an array and its slice, together in a pickle."""

import ctypes
import itertools
from typing import Any

import numpy


def shared_views(arrays: list[numpy.ndarray]) -> dict[int, tuple[Any, ...]]:
    """By its identity, this gives the reduction of each array that overlaps another, over one buffer."""
    spans = sorted((*span_of(it), nth) for nth, it in enumerate(arrays) if it.size and not it.dtype.hasobject)
    groups: list[tuple[int, int, list[numpy.ndarray]]] = []
    for start, end, nth in spans:
        first, last, members = groups.pop() if groups and start < groups[-1][1] else (start, end, [])
        groups.append((first, max(last, end), [*members, arrays[nth]]))
    reductions: dict[int, tuple[Any, ...]] = {}
    for start, end, members in groups:
        # A row and a column of a table meet in one item, and must not take the table along.
        is_covered = end - start <= sum(it.nbytes for it in members)
        if is_covered and any(itertools.starmap(numpy.shares_memory, itertools.combinations(members, 2))):
            buffer = bytearray(ctypes.string_at(start, end - start))
            for it in members:
                reductions[id(it)] = (
                    numpy.ndarray,
                    (it.shape, it.dtype, buffer, address_of(it) - start, it.strides),
                )
    return reductions


def address_of(array: numpy.ndarray) -> int:
    address: int = array.__array_interface__["data"][0]
    return address


def span_of(array: numpy.ndarray) -> tuple[int, int]:
    """Gives the address of its first byte, and of the one after its last."""
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    start = address_of(array) + sum(it for it in reaches if it < 0)
    return start, start + sum(map(abs, reaches)) + array.itemsize
