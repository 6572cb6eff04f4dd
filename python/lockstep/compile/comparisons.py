"""Comparisons of numbers, tuples and None.

Python compares an int with a float exactly. NumPy rounds the int first, and answers with a bool of its own.
"""

from functools import partial
from typing import Any

from numba.core import cgutils, types

from .arithmetic import TOO_LARGE, as_float, as_int, parts_of
from .emitter import Emitter, Value
from .kinds import (
    BOOL,
    F64,
    FLOAT,
    FLOAT64,
    I1,
    I128,
    ID,
    INT,
    INT64,
    NONE,
    NUMPY,
    NUMPY_BOOL,
    may_be_numpy,
    members_of,
    union_of,
)
from .scalars import convert
from .unions import cases, plain


def comparison(symbol: str, emitter: Emitter, left: Value, right: Value) -> Value:
    """Gives the kind of bool that the program's own operator does."""
    if symbol == "!=":
        are_equal = comparison("==", emitter, left, right)
        return cases(emitter, lambda it: Value(it.type, emitter.builder.not_(it.ir)), are_equal)
    if symbol == "==" and any(isinstance(it.type, types.Optional | types.NoneType) for it in (left, right)):
        return equal_or_both_none(emitter, left, right)
    left, right = emitter.present(left), emitter.present(right)
    if left.type == right.type == ID:
        return Value(BOOL, emitter.builder.icmp_signed(symbol, left.ir, right.ir))
    if isinstance(left.type, types.BaseTuple):
        return of_tuples(symbol, emitter, left, right)
    if may_be_numpy(left.type) or may_be_numpy(right.type):
        return cases(emitter, partial(of_kinds, symbol, emitter), left, right)
    return of_plain_numbers(symbol, emitter, left, right)


def compare(symbol: str, emitter: Emitter, left: Value, right: Value) -> Any:
    """Gives whether the comparison is true."""
    return plain(emitter, comparison(symbol, emitter, left, right)).ir


def of_tuples(symbol: str, emitter: Emitter, left: Value, right: Value) -> Value:
    """An order is what the first items that differ answer, which may be NumPy's bool."""
    builder, lefts, rights = emitter.builder, emitter.unpack(left), emitter.unpack(right)
    has_numpy = symbol != "==" and (may_be_numpy(left.type) or may_be_numpy(right.type))
    of = union_of(BOOL, NUMPY_BOOL) if has_numpy else BOOL
    by_length = emitter.cast(
        Value(BOOL, builder.icmp_signed(symbol, I128(len(lefts)), I128(len(rights)))), of
    )
    answer, is_tied = (cgutils.alloca_once_value(builder, it) for it in (by_length.ir, I1(True)))
    for fields in zip(lefts, rights, strict=False):
        with builder.if_then(builder.load(is_tied)):
            builder.store(is_same := same_item(emitter, *fields), is_tied)
            with builder.if_then(builder.not_(is_same)):
                order = emitter.constant(False) if symbol == "==" else comparison(symbol, emitter, *fields)
                builder.store(emitter.cast(order, of).ir, answer)
    return Value(of, builder.load(answer))


def of_kinds(symbol: str, emitter: Emitter, *sides: Value) -> Value:
    if not any(side.type in NUMPY for side in sides):
        return of_plain_numbers(symbol, emitter, *sides)
    if any(side.type in (FLOAT, FLOAT64) for side in sides):
        sides = tuple(Value(FLOAT, as_float(emitter, side)) for side in sides)
    elif {side.type for side in sides} == {NUMPY_BOOL, INT}:
        sides = tuple(convert(emitter, side, INT64) for side in sides)
    return Value(NUMPY_BOOL, of_plain_numbers(symbol, emitter, *sides).ir)


def of_plain_numbers(symbol: str, emitter: Emitter, left: Value, right: Value) -> Value:
    builder, left, right = emitter.builder, plain(emitter, left), plain(emitter, right)
    if {left.type, right.type} <= {INT, BOOL}:
        return Value(BOOL, builder.icmp_signed(symbol, as_int(emitter, left), as_int(emitter, right)))
    if left.type == right.type == FLOAT:
        return Value(BOOL, builder.fcmp_ordered(symbol, left.ir, right.ir))
    are_ints, wholes, reals = zip(parts_of(emitter, left), parts_of(emitter, right), strict=True)

    def exactly() -> Value:
        """An int may have been rounded to the very float that it is compared with."""
        are_mixed = builder.xor(*are_ints)
        emitter.fail_if(
            builder.and_(are_mixed, builder.fcmp_ordered("==", reals[0], F64(2.0**127))), TOO_LARGE
        )
        of_float = emitter.call("llvm.fptosi.sat.i128.f64", I128, reals[0])
        exact = [builder.select(*side, of_float) for side in zip(are_ints, wholes, strict=True)]
        return Value(BOOL, builder.icmp_signed(symbol, *exact))

    return emitter.branch(
        builder.fcmp_ordered("==", *reals), exactly, lambda: Value(BOOL, builder.fcmp_ordered(symbol, *reals))
    )


def same_item(emitter: Emitter, left: Value, right: Value) -> Any:
    """In a tuple, Python takes two NaNs for equal only if they are one object, which we cannot tell."""
    builder, both = emitter.builder, I1(True)
    for side in left, right:
        if isinstance(side.type, types.Optional):
            both = builder.select(emitter.is_none(side), I1(False), both)
            side = Value(side.type.type, emitter.context.make_helper(builder, side.type, side.ir).data)
        real = as_float(emitter, side) if {FLOAT, FLOAT64} & {*members_of(side.type)} else F64(0)
        is_nan = builder.fcmp_unordered("uno", real, real)
        both = builder.select(both, is_nan, I1(False))
    emitter.fail_if(
        both, "ValueError: two NaNs meet in tuples, which Python compares by identity; use math.isnan"
    )
    return compare("==", emitter, left, right)


def equal_or_both_none(emitter: Emitter, left: Value, right: Value) -> Value:
    builder, nones = emitter.builder, (emitter.is_none(left), emitter.is_none(right))
    both = Value(BOOL, builder.and_(*nones))
    if NONE in (left.type, right.type):
        return both
    return emitter.branch(
        builder.or_(*nones),
        lambda: both,
        lambda: comparison("==", emitter, emitter.present(left), emitter.present(right)),
    )
