"""The functions of Python's and of `math` that a compiled program may call, and raising an exception."""

import math
import operator
import sys
from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy
from llvmlite import ir
from numba.core import cgutils

from . import arrays
from .arithmetic import (
    INFINITY,
    absolute,
    as_float,
    as_int,
    binary,
    by_kind,
    call_math,
    magnitude,
    parts_of,
    truncate,
    unary,
)
from .collections import count_of, is_collection, numbers_of
from .comparisons import compare
from .containers import is_a, items_of, length, truth
from .emitter import Emitter, Operation, Refusal, Value
from .kinds import (
    BOOL,
    F64,
    FLOAT,
    I32,
    I64,
    I128,
    INT,
    INT64,
    NUMBER,
    NUMPY,
    NUMPY_BOOL,
    RANGE,
    TEXT,
    UINT64,
    describe,
    may_be_numpy,
    members_of,
)
from .unions import cases, narrow, plain


def extreme(symbol: str, emitter: Emitter, best: Value, second: Value, /, *others: Value) -> Value:
    for other in (second, *others):
        best = emitter.select(compare(symbol, emitter, other, best), other, best)
    return best


def to_integer(rounding: str, emitter: Emitter, number: Value, /) -> Value:
    return by_kind(
        emitter,
        number,
        partial(Value, INT),
        lambda real: truncate(emitter, emitter.call(rounding, F64, real)),
    )


def rounded(rounding: str, emitter: Emitter, number: Value, /) -> Value:
    """`math` sees NumPy's ints and bools only as floats, and cannot truncate them."""

    def of_kind(it: Value) -> Value:
        if it.type in {"rint": [NUMPY_BOOL], "trunc": [NUMPY_BOOL, INT64, UINT64]}.get(rounding, []):
            raise Refusal(f"{describe(it.type)} cannot be rounded like this; use int() on it")
        if it.type in NUMPY and rounding != "rint":
            it = Value(FLOAT, as_float(emitter, it))
        return to_integer(rounding, emitter, it)

    return cases(emitter, of_kind, number)


def operator_of(symbol: str) -> Operation:
    return lambda emitter, left, right, /: arrays.binary(symbol, emitter, left, right)


def make_range(
    emitter: Emitter, first: Value, stop: Value | None = None, step: Value | None = None, /
) -> Value:
    bounds = (first, stop) if stop else (emitter.constant(0), first)
    fields = [Value(INT, as_int(emitter, field)) for field in (*bounds, step or emitter.constant(1))]
    emitter.fail_if(unary("not", emitter, fields[2]).ir, "ValueError: a range's step must not be zero")
    for field in fields:
        # Counting must not overflow on its way past the stop.
        is_vast = emitter.builder.icmp_unsigned(
            ">", emitter.builder.add(field.ir, I128(2**124)), I128(2**125)
        )
        emitter.fail_if(is_vast, "OverflowError: the numbers of a compiled range have 124 bits")
    return Value(RANGE, cgutils.pack_array(emitter.builder, [field.ir for field in fields]))


def math_of_one(name: str, emitter: Emitter, number: Value, /) -> Value:
    return call_math(name, emitter, as_float(emitter, number))


def math_of_two(name: str, emitter: Emitter, first: Value, second: Value, /) -> Value:
    return call_math(name, emitter, as_float(emitter, first), as_float(emitter, second))


def logarithm(emitter: Emitter, number: Value, base: Value | None = None, /) -> Value:
    natural = math_of_one("log", emitter, number)
    return binary("/", emitter, natural, math_of_one("log", emitter, base)) if base else natural


def hypotenuse(emitter: Emitter, first: Value, second: Value, /) -> Value:
    """Python's is rounded more exactly than the C library's, so this adds a step of Newton's method."""
    builder, rough = emitter.builder, math_of_two("hypot", emitter, first, second)

    def refined() -> Value:
        exponent = emitter.call("ilogb", I32, rough.ir)
        sizes = [magnitude(emitter, as_float(emitter, it)) for it in (first, second, rough)]
        one, other, root = (emitter.call("ldexp", F64, size, builder.neg(exponent)) for size in sizes)
        is_larger = builder.fcmp_ordered(">", one, other)
        larger, smaller = builder.select(is_larger, one, other), builder.select(is_larger, other, one)
        # In this order the squares cancel exactly.
        excess = lost = F64(0)
        for left, right in (larger, larger), (builder.fneg(root), root), (smaller, smaller):
            square = builder.fmul(left, right)
            excess = builder.fadd(excess, square)
            lost = builder.fadd(lost, emitter.call("fma", F64, left, right, builder.fneg(square)))
        step = builder.fdiv(builder.fadd(excess, lost), builder.fadd(root, root))
        return Value(FLOAT, emitter.call("ldexp", F64, builder.fadd(root, step), exponent))

    is_ordinary = builder.and_(truth(emitter, rough).ir, beside_infinity("<", emitter, rough).ir)
    return emitter.branch(is_ordinary, refined, lambda: rough)


def beside_infinity(relation: str, emitter: Emitter, number: Value, /) -> Value:
    size = magnitude(emitter, as_float(emitter, number))
    return Value(BOOL, emitter.builder.fcmp_ordered(relation, size, INFINITY))


def to_array(count: int | None, emitter: Emitter, items: Value) -> Value:
    """`count` is the length of a list, if its syntax shows that."""
    if arrays.is_array(items):
        return arrays.FUNCTIONS[numpy.copy](emitter, items)
    if not is_collection(items, "list"):
        return arrays.of_parts(emitter, *items_of(emitter, items))
    if count is None:
        raise Refusal(
            "an array's length must be known: give a tuple, `[a, b]` or `[x for i in range(CONSTANT)]`"
        )
    return arrays.of_numbers(emitter, count, numbers_of(emitter, items, count))


def rounding_error(emitter: Emitter, total: Value, item: Value) -> Value:
    """What is lost in adding to a float, if this Python's `sum` keeps it by Neumaier's method."""
    total_kinds, kinds = members_of(total.type), members_of(item.type)
    if not SUM_IS_COMPENSATED or FLOAT not in (*total_kinds, *kinds):
        return emitter.constant(0.0)
    if INT in kinds and FLOAT in kinds and (name := emitter.subclassed.get(int)):
        raise Refusal(
            "`sum` rounds in another way after a subclass of int; use float() on its items, "
            f"or make {name} a plain int"
        )
    return cases(emitter, partial(lost_in_adding, emitter), total, item)


def lost_in_adding(emitter: Emitter, *sides: Value) -> Value:
    builder = emitter.builder
    if any(may_be_numpy(side.type) for side in sides):
        return emitter.constant(0.0)
    (is_int, whole, one), (is_int_too, whole_too, other) = (parts_of(emitter, side) for side in sides)
    # An int beyond a word ends the compensation, unless it is an item and ints are compensated too.
    for number in [whole] if SUM_COMPENSATES_INTS else [whole, whole_too]:
        emitter.fail_if(
            builder.not_(emitter.fits_in_word(number)),
            "OverflowError: `sum` rounds in another way after an int beyond 64 bits; use float() on it",
        )
    is_larger = builder.fcmp_ordered(">=", magnitude(emitter, one), magnitude(emitter, other))
    larger, smaller = builder.select(is_larger, one, other), builder.select(is_larger, other, one)
    lost = builder.fadd(builder.fsub(larger, builder.fadd(one, other)), smaller)
    is_dropped = is_int if SUM_COMPENSATES_INTS else builder.or_(is_int, is_int_too)
    return Value(FLOAT, builder.select(is_dropped, F64(0), lost))


def checked_sum(emitter: Emitter, total: Value, items: Value | None = None) -> Value:
    """`items` are given if nothing else took part in the total. Messages and edges hold plain numbers."""
    is_plain = (
        FLOAT not in members_of(total.type) or items and (is_a(items, "messages") or is_a(items, "edges"))
    )
    name = emitter.subclassed.get(float)
    if SUM_IS_COMPENSATED and name and not is_plain:
        raise Refusal(f"`sum` rounds in another way after a subclass of float; make {name} a plain float")
    return total


def compensated(emitter: Emitter, total: Value, lost: Value, start: Value | None = None) -> Value:
    """`start` is given unless it is known to be a plain int. Any other int may be a bool."""
    if not SUM_IS_COMPENSATED or FLOAT not in members_of(total.type):
        return total
    if start and {BOOL, INT} & {*members_of(start.type)}:
        raise Refusal("`sum` rounds floats in another way if it starts at a bool; use float() on its start")
    counts = emitter.builder.and_(truth(emitter, lost).ir, beside_infinity("<", emitter, lost).ir)

    def of_kind(it: Value) -> Value:
        return emitter.select(counts, binary("+", emitter, it, lost), it) if it.type == FLOAT else it

    return cases(emitter, of_kind, total)


def settled(emitter: Emitter, total: Value, lost: Value, item: Value) -> Value:
    """The first item that is NumPy's ends the compensation, so what was lost is added before it."""
    if not SUM_IS_COMPENSATED or not may_be_numpy(item.type):
        return total
    return cases(
        emitter, lambda it: compensated(emitter, total, lost) if may_be_numpy(it.type) else total, item
    )


SUM_IS_COMPENSATED = sys.version_info >= (3, 12)
SUM_COMPENSATES_INTS = sys.version_info >= (3, 14)
OF_REDUCTIONS = rounding_error, compensated, settled, count_of
"""The loops that stand for `sum` and `Counter` call these by name."""
OF_ONE = "cbrt erf erfc exp exp2 expm1 fabs log10 log1p log2 sqrt"
OF_ONE += " acos acosh asin asinh atan atanh cos cosh sin sinh tan tanh"
FUNCTIONS: dict[Any, Operation] = {
    **{operation: operation for operation in OF_REDUCTIONS},
    **arrays.FUNCTIONS,
    numpy.array: lambda emitter, items, /: to_array(None, emitter, items),
    bool: truth,
    divmod: lambda emitter, one, other, /: emitter.pack(
        arrays.binary(it, emitter, one, other) for it in ("//", "%")
    ),
    float: lambda emitter, number: Value(FLOAT, as_float(emitter, number)),
    int: lambda emitter, number, /: to_integer("trunc", emitter, plain(emitter, number)),
    len: length,
    max: partial(extreme, ">"),
    min: partial(extreme, "<"),
    range: make_range,
    round: partial(rounded, "rint"),
    operator.add: operator_of("+"),
    operator.mul: operator_of("*"),
    operator.and_: operator_of("&"),
    operator.or_: operator_of("|"),
    operator.xor: operator_of("^"),
    math.hypot: hypotenuse,
    math.log: logarithm,
    math.isfinite: partial(beside_infinity, "<"),
    math.isinf: partial(beside_infinity, "=="),
    math.isnan: partial(beside_infinity, "uno"),
    **{getattr(math, name): partial(rounded, name) for name in ("ceil", "floor", "trunc")},
    **{getattr(math, name): partial(math_of_one, name) for name in OF_ONE.split()},
    **{getattr(math, name): partial(math_of_two, name) for name in ("atan2", "copysign", "fmod", "pow")},
}


def raise_exception(pieces: Sequence[str | None], emitter: Emitter, *values: Value) -> Value:
    """Fails with these pieces, and a value for each None. The job is over, so the text is never freed."""
    builder, unwritten, pattern = emitter.builder, iter(values), ""
    arguments: list[Any] = []
    for piece in (*pieces, f" ({emitter.place})"):
        more = ("%s", emitter.text(piece)) if piece is not None else printable(emitter, next(unwritten))
        pattern += more[0]
        arguments += more[1:]
    emitter.fail(formatted(emitter, pattern, *arguments))
    builder.position_at_end(builder.append_basic_block("unreachable"))
    return emitter.constant(None)


def formatted(emitter: Emitter, pattern: str, *arguments: Any) -> Any:
    builder = emitter.builder
    signature = ir.FunctionType(I32, [TEXT.as_pointer(), TEXT], var_arg=True)
    text = cgutils.alloca_once(builder, TEXT)
    write = cgutils.get_or_insert_function(builder.module, signature, "asprintf")
    written = builder.icmp_signed(
        ">=", builder.call(write, [text, emitter.text(pattern), *arguments]), I32(0)
    )
    return builder.select(written, builder.load(text), emitter.text(f"MemoryError ({emitter.place})"))


def printable(emitter: Emitter, value: Value) -> tuple[Any, ...]:
    """A pattern for printf, and its arguments."""
    builder, value = emitter.builder, plain(emitter, value)
    if value.type == BOOL:
        return "%s", builder.select(value.ir, emitter.text("True"), emitter.text("False"))
    if value.type == NUMBER:
        texts = (formatted(emitter, *printable(emitter, narrow(emitter, value, it))) for it in (INT, FLOAT))
        return "%s", builder.select(parts_of(emitter, value)[0], *texts)
    if value.type != INT:
        return "%.15g", as_float(emitter, value)
    sign = builder.select(builder.icmp_signed("<", value.ir, I128(0)), emitter.text("-"), emitter.text(""))
    size = absolute(emitter, value).ir
    high, low = (builder.trunc(part(size, I128(10**19)), I64) for part in (builder.udiv, builder.urem))
    return (
        "%s%.0llu%0*llu",
        sign,
        high,
        builder.select(builder.icmp_unsigned("==", high, I64(0)), I32(1), I32(19)),
        low,
    )
