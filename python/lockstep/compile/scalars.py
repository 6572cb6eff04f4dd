"""NumPy's universal functions on single numbers, each of which has one kind.

NumPy itself is asked for the types. Its integers have 64 bits and wrap, and it gives zero, infinity or NaN
where Python would raise.
"""

from typing import Any

import numpy
from numba.core import cgutils

from . import arithmetic
from .arithmetic import as_float, magnitude
from .emitter import NUMPY_CLASSES, Emitter, Refusal, Value
from .kinds import (
    AS_PLAIN,
    BOOL,
    F64,
    FLOAT,
    FLOAT64,
    I1,
    I64,
    I128,
    INT,
    INT64,
    KEPT_AS,
    NUMPY_BOOL,
    UINT64,
    Scalar,
    describe,
    may_be_array,
)
from .unions import cases, plain

UFUNCS: dict[str, numpy.ufunc] = {
    **{"+": numpy.add, "-": numpy.subtract, "*": numpy.multiply, "/": numpy.divide, "**": numpy.power},
    **{"//": numpy.floor_divide, "%": numpy.remainder, "<<": numpy.left_shift, ">>": numpy.right_shift},
    **{"&": numpy.bitwise_and, "|": numpy.bitwise_or, "^": numpy.bitwise_xor},
    **{"negative": numpy.negative, "positive": numpy.positive, "~": numpy.invert},
    **{name: getattr(numpy, name) for name in ("abs", "maximum", "minimum", "exp", "log", "sqrt", "tanh")},
}
DTYPES: dict[Any, Any] = {kind: numpy.dtype(of) for of, kind in NUMPY_CLASSES.items()}
DTYPES |= {BOOL: numpy.dtype(bool), INT: int, FLOAT: float}
"""Python's ints and floats have no dtype, and take that of the other operand."""
LEAST = {INT64: -(2**63), UINT64: 0}


def expect_number(value: Value) -> Value:
    if value.type not in DTYPES:
        raise Refusal(f"expected a number, found {describe(value.type)}")
    return value


def as_numpy(emitter: Emitter, value: Value) -> Value:
    """Gives a number the dtype that it has by itself, and leaves an array as it is."""

    def of_kind(it: Value) -> Value:
        if it.type != INT:
            return Value({BOOL: NUMPY_BOOL, FLOAT: FLOAT64}.get(it.type, it.type), it.ir)
        is_large = emitter.builder.icmp_signed(">=", it.ir, I128(2**63))
        return emitter.branch(
            is_large, lambda: convert(emitter, it, UINT64), lambda: convert(emitter, it, INT64)
        )

    return cases(emitter, lambda it: of_kind(it if may_be_array(it.type) else expect_number(it)), value)


def convert(emitter: Emitter, number: Value, to: Scalar) -> Value:
    """Gives the same number as one of NumPy's. The job fails if an integer does not fit."""
    if expect_number(number).type == to:
        return number
    if to == FLOAT64:
        return Value(to, as_float(emitter, number))
    builder, whole = emitter.builder, plain(emitter, number)
    if whole.type not in (BOOL, AS_PLAIN[to]):
        raise Refusal(f"expected {AS_PLAIN[to]}, found {describe(number.type)}; make the array one of floats")
    if whole.type == INT:
        is_beyond = builder.icmp_unsigned(">=", builder.sub(whole.ir, I128(LEAST[to])), I128(2**64))
        emitter.fail_if(is_beyond, f"OverflowError: this int does not fit in {to}")
    return Value(to, emitter.cast(whole, AS_PLAIN[to]).ir)


def from_word(emitter: Emitter, kind: Scalar, word: Any) -> Value:
    builder = emitter.builder
    cast = {NUMPY_BOOL: builder.trunc, INT64: builder.sext, UINT64: builder.zext, FLOAT64: builder.bitcast}
    return Value(kind, cast[kind](word, KEPT_AS[AS_PLAIN[kind]]))


def to_word(emitter: Emitter, number: Value) -> Any:
    builder = emitter.builder
    cast = {BOOL: builder.zext, INT: builder.trunc, FLOAT: builder.bitcast}
    return cast[AS_PLAIN[number.type]](number.ir, I64)


def apply(name: str, emitter: Emitter, *numbers: Value) -> Value:
    """Applies one of the `UFUNCS`."""
    try:
        dtypes = UFUNCS[name].resolve_dtypes((*(DTYPES[expect_number(it).type] for it in numbers), None))
        kind = NUMPY_CLASSES[dtypes[-1].type]
    except (TypeError, KeyError):
        # NumPy either raises, or gives a type of 8 or 16 bits.
        raise Refusal(f"`{name}` is not for NumPy's bools; use int() or float() on them") from None
    operands = [convert(emitter, number, kind) for number in numbers]
    if name in ("maximum", "minimum"):
        return extreme(">" if name == "maximum" else "<", emitter, *operands)
    if kind == FLOAT64:
        return Value(kind, of_floats(name, emitter, *(it.ir for it in operands)))
    if kind == NUMPY_BOOL:
        name = {"+": "|", "*": "&"}.get(name, name)
    words = [to_word(emitter, operand) for operand in operands]
    return from_word(emitter, kind, of_words(name, emitter, *words, is_signed=kind == INT64))


def extreme(symbol: str, emitter: Emitter, one: Value, other: Value) -> Value:
    """A NaN wins."""
    builder = emitter.builder
    if one.type == FLOAT64:
        is_nan = builder.fcmp_unordered("uno", one.ir, one.ir)
        return emitter.select(builder.or_(builder.fcmp_ordered(symbol, one.ir, other.ir), is_nan), one, other)
    compare = builder.icmp_unsigned if one.type == NUMPY_BOOL else builder.icmp_signed
    return emitter.select(compare(symbol, one.ir, other.ir), one, other)


def of_floats(name: str, emitter: Emitter, *reals: Any) -> Any:
    builder = emitter.builder
    exact = {"+": builder.fadd, "-": builder.fsub, "*": builder.fmul, "/": builder.fdiv}
    exact |= {"negative": builder.fneg, "positive": lambda it: it, "abs": lambda it: magnitude(emitter, it)}
    if name in exact:
        return exact[name](*reals)
    if name in ("//", "%"):
        floored = arithmetic.floor_floats(name, emitter, *reals)
        by_zero = builder.fdiv(*reals) if name == "//" else floored
        return builder.select(builder.fcmp_ordered("==", reals[1], F64(0)), by_zero, floored)
    return emitter.call("llvm.pow.f64" if name == "**" else name, F64, *reals)


def of_words(name: str, emitter: Emitter, *words: Any, is_signed: bool) -> Any:
    builder, first, last = emitter.builder, words[0], words[-1]
    exact = {"+": builder.add, "-": builder.sub, "*": builder.mul, "negative": builder.neg}
    exact |= {"&": builder.and_, "|": builder.or_, "^": builder.xor, "~": builder.not_}
    if name in exact:
        return exact[name](*words)
    if name == "abs" and is_signed:
        return builder.select(builder.icmp_signed("<", first, I64(0)), builder.neg(first), first)
    if name in ("abs", "positive"):
        return first
    if name == "**":
        return power(emitter, first, last, is_signed=is_signed)
    # In 128 bits no shift or quotient overflows.
    left, right = ((builder.sext if is_signed else builder.zext)(word, I128) for word in words)
    if name in ("<<", ">>"):
        count = builder.select(builder.icmp_unsigned("<", right, I128(64)), right, I128(64))
        return builder.trunc((builder.shl if name == "<<" else builder.ashr)(left, count), I64)
    is_by_zero = cgutils.is_null(builder, right)
    floored = arithmetic.of_integers(name, emitter, left, builder.select(is_by_zero, I128(1), right))
    return builder.select(is_by_zero, I64(0), builder.trunc(floored, I64))


def power(emitter: Emitter, base: Any, exponent: Any, *, is_signed: bool) -> Any:
    """Squares and multiplies, from the exponent's lowest bit."""
    builder = emitter.builder
    if is_signed:
        emitter.fail_if(builder.icmp_signed("<", exponent, I64(0)), arithmetic.NEGATIVE_POWER)
    product, square = (cgutils.alloca_once_value(builder, it) for it in (I64(1), base))
    with cgutils.for_range(builder, builder.sub(I64(64), builder.ctlz(exponent, I1(False)))) as loop:
        is_set, factor = builder.trunc(builder.lshr(exponent, loop.index), I1), builder.load(square)
        builder.store(builder.mul(builder.load(product), builder.select(is_set, factor, I64(1))), product)
        builder.store(builder.mul(factor, factor), square)
    return builder.load(product)
