"""The functions of Python's and of `math` that a compiled program may call, and raising an exception."""

import math
import operator
from collections.abc import Sequence
from functools import partial
from typing import Any

from llvmlite import ir
from numba.core import cgutils

from .arithmetic import (
    INFINITY,
    as_float,
    as_int,
    binary,
    call_math,
    compare,
    magnitude,
    truncate,
    truth,
    unary,
)
from .containers import length
from .emitter import BOOL, F64, FLOAT, I32, I64, I128, INT, RANGE, TEXT, Emitter, Operation, Value


def extreme(symbol: str, emitter: Emitter, best: Value, second: Value, /, *others: Value) -> Value:
    for other in (second, *others):
        best = emitter.select(compare(symbol, emitter, other, best).ir, other, best)
    return best


def absolute(emitter: Emitter, number: Value, /) -> Value:
    if (number := emitter.present(number)).type == FLOAT:
        return Value(FLOAT, magnitude(emitter, number.ir))
    negative = compare("<", emitter, number, emitter.constant(0)).ir
    return emitter.select(negative, unary("-", emitter, number), number)


def to_integer(rounding: str, emitter: Emitter, number: Value, /) -> Value:
    if (number := emitter.present(number)).type == FLOAT:
        return truncate(emitter, emitter.call(rounding, F64, number.ir))
    return Value(INT, as_int(emitter, number))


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


def beside_infinity(relation: str, emitter: Emitter, number: Value, /) -> Value:
    size = magnitude(emitter, as_float(emitter, number))
    return Value(BOOL, emitter.builder.fcmp_ordered(relation, size, INFINITY))


OF_ONE = "cbrt erf erfc exp exp2 expm1 fabs log10 log1p log2 sqrt"
OF_ONE += " acos acosh asin asinh atan atanh cos cosh sin sinh tan tanh"
FUNCTIONS: dict[Any, Operation] = {
    abs: absolute,
    bool: truth,
    divmod: lambda emitter, *pair: emitter.pack(binary(symbol, emitter, *pair) for symbol in ("//", "%")),
    float: lambda emitter, number: Value(FLOAT, as_float(emitter, number)),
    int: partial(to_integer, "trunc"),
    len: length,
    max: partial(extreme, ">"),
    min: partial(extreme, "<"),
    range: make_range,
    round: partial(to_integer, "rint"),
    operator.add: partial(binary, "+"),
    operator.mul: partial(binary, "*"),
    operator.and_: partial(binary, "&"),
    operator.or_: partial(binary, "|"),
    operator.xor: partial(binary, "^"),
    math.log: logarithm,
    math.isfinite: partial(beside_infinity, "<"),
    math.isinf: partial(beside_infinity, "=="),
    math.isnan: partial(beside_infinity, "uno"),
    **{getattr(math, name): partial(to_integer, name) for name in ("ceil", "floor", "trunc")},
    **{getattr(math, name): partial(math_of_one, name) for name in OF_ONE.split()},
    **{
        getattr(math, name): partial(math_of_two, name)
        for name in ("atan2", "copysign", "fmod", "hypot", "pow")
    },
}


def raise_exception(pieces: Sequence[str | None], emitter: Emitter, *values: Value) -> Value:
    """Fails with these pieces, and a value for each None. The job is over, so the text is never freed."""
    builder, unwritten, pattern = emitter.builder, iter(values), ""
    arguments: list[Any] = []
    for piece in (*pieces, f" ({emitter.place})"):
        more = ("%s", emitter.text(piece)) if piece is not None else printable(emitter, next(unwritten))
        pattern += more[0]
        arguments += more[1:]
    signature = ir.FunctionType(I32, [TEXT.as_pointer(), TEXT], var_arg=True)
    text = cgutils.alloca_once(builder, TEXT)
    write = cgutils.get_or_insert_function(builder.module, signature, "asprintf")
    written = builder.icmp_signed(
        ">=", builder.call(write, [text, emitter.text(pattern), *arguments]), I32(0)
    )
    emitter.fail(builder.select(written, builder.load(text), emitter.text(f"MemoryError ({emitter.place})")))
    builder.position_at_end(builder.append_basic_block("unreachable"))
    return emitter.constant(None)


def printable(emitter: Emitter, value: Value) -> tuple[Any, ...]:
    """A pattern for printf, and its arguments."""
    builder, value = emitter.builder, emitter.present(value)
    if value.type == BOOL:
        return "%s", builder.select(value.ir, emitter.text("True"), emitter.text("False"))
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
