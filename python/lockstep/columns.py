"""One column of any library as an Arrow array of the same values."""

import re
import sys
from collections.abc import Iterator, Mapping, Sequence, Set, ValuesView
from datetime import datetime, timedelta
from numbers import Number, Real
from typing import Any

import numpy
import pyarrow as pa

from .libraries import is_a

DIGEST_BYTES = 16, 20, 32, 64


def column(values: Any, *, is_weight: bool = False) -> pa.Array | pa.ChunkedArray:
    """NaN stays NaN and null stays null, except that a weight's gap becomes NaN if it may have been one.

    A null weight is 1, so a NaN that became null would silently change the graph.
    """
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    if is_a(values, "polars", "Series"):
        return _polars_column(values, is_weight)
    if type(values).__module__.partition(".")[0] == "pandas" or is_a(values, "pandas", "Series"):
        return _pandas_column(values, is_weight)
    if numpy.ma.is_masked(values):
        raise ValueError("it has masked entries; drop those rows, or give them values with `filled`")
    if isinstance(values, Mapping | Set | str):
        raise ValueError(f"a column is a list or an array, and not a {type(values).__name__}")
    if (
        isinstance(values, numpy.ndarray)
        and values.dtype.kind in "USV"
        and not values.dtype.names
        and values.size
    ):
        _check_padding(values)
        # Arrow would cut each of NumPy's strings at its first NUL.
        values = values.tolist()
    if isinstance(values, Iterator):
        values = list(values)
    if type(values) is numpy.ndarray and values.ndim == 2 and values.shape[1]:
        return pa.FixedSizeListArray.from_arrays(values.ravel(), values.shape[1])
    values = _with_plain_floats(values, is_weight)
    try:
        array = pa.array(values)
    except OverflowError:
        # Arrow takes Python's integers for signed, but ids go up to 2^64 - 1.
        return pa.array(values, pa.uint64())
    if not pa.types.is_duration(array.type):
        return array
    is_from_arrow = hasattr(values, "__arrow_array__") or hasattr(values, "__arrow_c_array__")
    is_typed = is_from_arrow or (isinstance(values, numpy.ndarray) and values.dtype != object)
    array = array if is_typed else _durations(values, array.type)
    # Arrow makes a null of NumPy's NaT.
    return _with_nan_for_null(array) if is_weight else array


def property_column(values: Any) -> pa.Array | pa.ChunkedArray:
    """A program reads a time as its integer, so Arrow must not cut times to a unit that it has guessed."""
    values = list(values) if isinstance(values, Iterator) else values
    array = column(values)
    is_date = pa.types.is_date(array.type)
    if _is_untyped(values) and (is_date or pa.types.is_timestamp(array.type)):
        for value in values:
            is_finer = isinstance(value, datetime) and (is_date or getattr(value, "nanosecond", 0))
            if (is_finer or isinstance(value, Number)) and value == value:
                raise ValueError(
                    f"{value!r} would change in a column of type {array.type}; give the times one type, "
                    "as `pandas.to_datetime` does, or give them as integers"
                )
    return array


def _is_untyped(values: Any) -> bool:
    return (
        isinstance(values, Sequence | ValuesView) or str(getattr(values, "dtype", None)).lower() == "object"
    )


def _check_padding(values: Any) -> None:
    """NumPy's type `S` takes final zeros for padding. They are that in text, but not in a digest."""
    if values.dtype.kind != "S" or (lengths := numpy.char.str_len(values)).min() == values.itemsize:
        return
    joined = b"".join(values.ravel().tolist())
    is_mostly_full = 2 * (lengths == values.itemsize).sum() >= values.size and values.itemsize in DIGEST_BYTES
    if (
        re.search(rb"[\0-\x08\x0e-\x1f]", joined)
        or is_mostly_full
        and "\ufffd" in joined.decode(errors="replace")
    ):
        raise ValueError(
            f"it has raw bytes of NumPy's type S{values.itemsize}, which drops the zeros at their ends; "
            f'pass `it.view("V{values.itemsize}")` to keep those, or `it.astype(object)` if they are padding'
        )


def _with_plain_floats(values: Any, is_weight: bool) -> Any:
    """Among numbers of several types, Arrow would cut some of NumPy's floats to integers.

    `min_weight` is compared in the weights' own type, so those keep 32 bits if no other weight needs more.
    """
    kinds = set(map(type, values)) if _is_untyped(values) else set()
    if not any(issubclass(kind, numpy.floating) for kind in kinds):
        return values
    plain = [float(it) if isinstance(it, numpy.floating) else it for it in values]
    if is_weight and numpy.float32 in kinds:
        numbers = numpy.array([it for it in plain if isinstance(it, Real)], float)
        with numpy.errstate(over="ignore"):
            if numpy.array_equal(numbers.astype(numpy.float32), numbers, equal_nan=True):
                return [numpy.float32(float(it)) if isinstance(it, Real) else it for it in plain]
    return plain


def _durations(values: Any, inferred: pa.DataType) -> pa.Array:
    """Arrow would cut pandas' durations to microseconds, and take a number among them for that unit."""
    units = set()
    for value in values:
        if isinstance(value, timedelta):
            units.add(getattr(value, "unit", "us"))
        elif isinstance(value, numpy.timedelta64 | pa.DurationScalar):
            units.add(inferred.unit)
        elif isinstance(value, Number) and value == value:
            raise ValueError(f"a column has both durations and numbers, such as {value!r}; give one kind")
    # Arrow reads the fields of the base class, which pandas 2 leaves at zero for these units.
    values = [it.to_pytimedelta() if getattr(it, "unit", None) in ("s", "ms") else it for it in values]
    return pa.array(values, pa.duration(max(units, key=["s", "ms", "us", "ns"].index)), from_pandas=True)


def _polars_column(values: Any, is_weight: bool) -> pa.Array | pa.ChunkedArray:
    """Polars would give Arrow the addresses of Python's objects."""
    if values.dtype != sys.modules["polars"].Object:
        return pa.chunked_array(values)
    try:
        return column(values.to_list(), is_weight=is_weight)
    except (pa.ArrowException, OverflowError):
        # A job is refused for this column only if it reads it.
        kind = pa.opaque(pa.binary(), "Object", "Polars")
        return pa.ExtensionArray.from_storage(kind, pa.nulls(len(values), pa.binary()))


def _pandas_column(values: Any, is_weight: bool) -> pa.Array | pa.ChunkedArray:
    """Arrow makes a null of every gap, which pandas may have made of a NaN unless the column has integers."""
    is_object = values.dtype == object
    if is_object and not values.isna().any():
        array = column(list(values), is_weight=is_weight)
    else:
        array = pa.array(_with_plain_floats(values, is_weight), from_pandas=True)
    has_objects_as_categories = values.dtype == "category" and values.dtype.categories.dtype == object
    if has_objects_as_categories and pa.types.is_duration(array.type.value_type):
        return _pandas_column(sys.modules["pandas"].Series(values).astype(object), is_weight)
    if is_object and pa.types.is_duration(array.type):
        array = _durations(values, array.type)
    if is_object:
        are_gaps_nan = all(isinstance(it, float | numpy.floating) for it in values[values.isna()])
    else:
        are_gaps_nan = isinstance(values.dtype, numpy.dtype) and values.dtype.kind == "f"
    return _with_nan_for_null(array) if are_gaps_nan or is_weight and values.dtype.kind not in "iu" else array


def _with_nan_for_null(array: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """For a column whose nulls may have been NaN or NaT. Text keeps them, as it is no weight."""
    kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    numeric = pa.types.is_floating, pa.types.is_integer, pa.types.is_decimal, pa.types.is_boolean
    if array.null_count and pa.types.is_duration(kind):
        array = array.cast(kind).cast(pa.int64())
    elif not (array.null_count and any(is_kind(kind) for is_kind in (*numeric, pa.types.is_null))):
        return array
    return array.cast(pa.float64(), safe=False).fill_null(numpy.nan)
