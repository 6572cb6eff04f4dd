"""Operators on Python's numbers, with Python's results and Python's exceptions.

Where Python would go on to an integer of more than 127 bits or to a complex number, the job fails.
Nothing wraps or turns into a float unseen.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types

from .emitter import Emitter, Refusal, Value
from .kinds import BOOL, F64, FLOAT, I1, I32, I128, INT, INT64, NONE, NUMBER, UINT64, describe, members_of
from .unions import cases, plain

TOO_LARGE = "OverflowError: compiled integers have 127 bits; take `% 2**64` of a product that may wrap"
NEGATIVE_POWER = "ValueError: a negative power of an int is a float, so make the base a float"
INFINITY = F64(float("inf"))
I256 = ir.IntType(256)
WHOLE = {INT, BOOL}


def as_int(emitter: Emitter, value: Value) -> Any:
    """As `operator.index` gives it."""

    def of_kind(it: Value) -> Value:
        if it.type not in (BOOL, INT, INT64, UINT64):
            raise Refusal(f"expected int, found {describe(it.type)}; use int() on it")
        return emitter.cast(plain(emitter, it), INT)

    value = emitter.present(value)
    return (of_kind(value) if FLOAT in members_of(value.type) else cases(emitter, of_kind, value)).ir


def as_float(emitter: Emitter, value: Value) -> Any:
    value = plain(emitter, value)
    return value.ir if value.type == FLOAT else parts_of(emitter, value)[2]


def parts_of(emitter: Emitter, number: Value) -> list[Any]:
    """Whether it is an int, that int, and the nearest float."""
    if number.type in WHOLE:
        number = Value(INT, as_int(emitter, number))
    elif number.type not in (FLOAT, NUMBER):
        raise Refusal(f"expected a number, found {describe(number.type)}")
    return list(cgutils.unpack_tuple(emitter.builder, emitter.cast(number, NUMBER).ir, 3))


def by_kind(
    emitter: Emitter, number: Value, of_int: Callable[[Any], Value], of_float: Callable[[Any], Value]
) -> Value:
    """Applies the operation that suits what the number is when the program runs."""
    if (number := plain(emitter, number)).type != NUMBER:
        return of_float(number.ir) if number.type == FLOAT else of_int(as_int(emitter, number))
    is_int, whole, real = parts_of(emitter, number)
    return emitter.branch(is_int, lambda: of_int(whole), lambda: of_float(real))


def truncate(emitter: Emitter, number: Any) -> Value:
    """`int` of a float."""
    builder = emitter.builder
    emitter.fail_if(builder.fcmp_unordered("uno", number, number), "ValueError: NaN is no integer")
    too_large = builder.fcmp_ordered(">=", magnitude(emitter, number), F64(2.0**127))
    emitter.fail_if(too_large, "OverflowError: this float is too large for an integer")
    return Value(INT, builder.fptosi(number, I128))


def magnitude(emitter: Emitter, number: Any) -> Any:
    return emitter.call("llvm.fabs.f64", F64, number)


def call_math(name: str, emitter: Emitter, *numbers: Any) -> Value:
    """A function of the C library's, which gives NaN or infinity where Python's raises."""
    builder, result = emitter.builder, emitter.call(name, F64, *numbers)
    # LLVM would turn `pow(x, 2)` into a product and so on, which may be rounded differently.
    result.callee.attributes.add("nobuiltin")
    known, finite = I1(True), I1(True)
    for number in numbers:
        known = builder.and_(known, builder.fcmp_ordered("ord", number, number))
        finite = builder.and_(finite, builder.fcmp_ordered("<", magnitude(emitter, number), INFINITY))
    undefined = builder.and_(known, builder.fcmp_unordered("uno", result, result))
    infinite = builder.and_(finite, builder.fcmp_ordered("==", magnitude(emitter, result), INFINITY))
    emitter.fail_if(undefined, "ValueError: math domain error")
    has_pole = name.startswith(("log", "atanh"))
    emitter.fail_if(
        infinite, "ValueError: math domain error" if has_pole else "OverflowError: math range error"
    )
    return Value(FLOAT, result)


def truth(emitter: Emitter, value: Value) -> Value:
    builder = emitter.builder
    if isinstance(value.type, types.Optional):
        inner = Value(value.type.type, emitter.context.make_helper(builder, value.type, value.ir).data)
        return Value(BOOL, builder.select(emitter.is_none(value), I1(False), truth(emitter, inner).ir))
    if isinstance(value.type, types.BaseTuple) or value.type == NONE:
        return emitter.constant(value.type != NONE and len(value.type) > 0)
    if (value := plain(emitter, value)).type in (FLOAT, NUMBER):
        return Value(BOOL, builder.fcmp_unordered("!=", as_float(emitter, value), F64(0)))
    if value.type in WHOLE:
        return Value(BOOL, builder.icmp_signed("!=", value.ir, value.ir.type(0)))
    raise Refusal(f"{describe(value.type)} is neither true nor false; loop over it, or count it")


def unary(symbol: str, emitter: Emitter, operand: Value) -> Value:
    if symbol == "not":
        return Value(BOOL, emitter.builder.not_(truth(emitter, operand).ir))
    if symbol == "~":
        return Value(INT, emitter.builder.not_(as_int(emitter, operand)))
    if symbol == "abs":
        return absolute(emitter, operand)
    return by_kind(
        emitter,
        operand,
        lambda whole: Value(INT, of_integers(symbol, emitter, I128(0), whole)),
        lambda real: Value(FLOAT, emitter.builder.fneg(real) if symbol == "-" else real),
    )


def absolute(emitter: Emitter, number: Value) -> Value:
    def of_int(whole: Any) -> Value:
        is_negative = emitter.builder.icmp_signed("<", whole, I128(0))
        return emitter.select(is_negative, unary("-", emitter, Value(INT, whole)), Value(INT, whole))

    return by_kind(emitter, number, of_int, lambda real: Value(FLOAT, magnitude(emitter, real)))


def binary(symbol: str, emitter: Emitter, left: Value, right: Value, *, may_wrap: bool = False) -> Value:
    """`may_wrap` says that only the low bits of an integer result will be used."""
    builder, left, right = emitter.builder, plain(emitter, left), plain(emitter, right)
    if bitwise := {"&": builder.and_, "|": builder.or_, "^": builder.xor}.get(symbol):
        if left.type == right.type == BOOL:
            return Value(BOOL, bitwise(left.ir, right.ir))
        return Value(INT, bitwise(as_int(emitter, left), as_int(emitter, right)))
    if symbol in ("<<", ">>"):
        return Value(INT, shift(symbol, emitter, as_int(emitter, left), as_int(emitter, right), may_wrap))
    if {left.type, right.type} <= WHOLE:
        wholes = as_int(emitter, left), as_int(emitter, right)
        if symbol == "/":
            return true_quotient(emitter, *wholes)
        return Value(INT, of_integers(symbol, emitter, *wholes, may_wrap))

    def as_floats() -> Value:
        return Value(FLOAT, of_floats(symbol, emitter, as_float(emitter, left), as_float(emitter, right)))

    if FLOAT in (left.type, right.type):
        return as_floats()
    (is_int, first, _), (is_int_too, second, _) = parts_of(emitter, left), parts_of(emitter, right)
    are_ints = builder.and_(is_int, is_int_too)
    if symbol == "**":
        are_ints = builder.and_(are_ints, builder.icmp_signed(">=", second, I128(0)))
    return emitter.branch(
        are_ints, lambda: binary(symbol, emitter, Value(INT, first), Value(INT, second)), as_floats
    )


def true_quotient(emitter: Emitter, left: Any, right: Any) -> Value:
    """Python rounds only the exact quotient. Dividing floats does the same if they hold both ints exactly."""
    builder = emitter.builder
    rough = of_floats("/", emitter, emitter.round_to_float(left), emitter.round_to_float(right))
    sizes = [
        builder.select(builder.icmp_signed("<", it, I128(0)), builder.neg(it), it) for it in (left, right)
    ]

    def exactly() -> Value:
        # The quotient is scaled to 62 or 63 bits. A remainder sets the last, which breaks a false tie.
        top, bottom = (builder.zext(size, I256) for size in sizes)
        top_zeros, bottom_zeros = (builder.ctlz(it, I1(False)) for it in (top, bottom))
        scale = builder.add(builder.sub(top_zeros, bottom_zeros), I256(62))
        is_up = builder.icmp_signed(">", scale, I256(0))
        top = builder.shl(top, builder.select(is_up, scale, I256(0)))
        bottom = builder.shl(bottom, builder.select(is_up, I256(0), builder.neg(scale)))
        scaled = builder.udiv(top, bottom)
        scaled = builder.or_(
            scaled, builder.zext(builder.icmp_unsigned("!=", builder.mul(scaled, bottom), top), I256)
        )
        nearest = emitter.round_to_float(builder.trunc(scaled, I128))
        size = emitter.call("ldexp", F64, nearest, builder.trunc(builder.neg(scale), I32))
        return Value(FLOAT, emitter.call("llvm.copysign.f64", F64, size, rough))

    are_exact = builder.icmp_unsigned("<", builder.or_(*sizes), I128(2**53))
    return emitter.branch(are_exact, lambda: Value(FLOAT, rough), exactly)


def of_integers(symbol: str, emitter: Emitter, left: Any, right: Any, may_wrap: bool = False) -> Any:
    builder = emitter.builder
    if symbol == "**":
        return power(emitter, left, right)
    if name := {"+": "add", "-": "sub", "*": "mul"}.get(symbol):
        result, overflowed = cgutils.unpack_tuple(
            builder, getattr(builder, f"s{name}_with_overflow")(left, right)
        )
        if not may_wrap:
            emitter.fail_if(overflowed, TOO_LARGE)
        return result
    emitter.fail_if(builder.icmp_signed("==", right, I128(0)), "ZeroDivisionError: division by zero")
    is_least = builder.icmp_signed("==", left, I128(-(2**127)))
    emitter.fail_if(builder.and_(is_least, builder.icmp_signed("==", right, I128(-1))), TOO_LARGE)
    remainder = builder.srem(left, right)
    signs_differ = builder.icmp_signed("<", builder.xor(remainder, right), I128(0))
    rounded_up = builder.and_(signs_differ, builder.icmp_signed("!=", remainder, I128(0)))
    if symbol == "%":
        return builder.select(rounded_up, builder.add(remainder, right), remainder)
    return builder.sub(builder.sdiv(left, right), builder.zext(rounded_up, I128))


def power(emitter: Emitter, base: Any, exponent: Any) -> Any:
    builder = emitter.builder
    negative = builder.icmp_signed("<", exponent, I128(0))
    emitter.fail_if(negative, NEGATIVE_POWER)
    # Only 0, 1 and -1 have higher powers that fit, and for those only the exponent's parity matters.
    capped = builder.add(I128(128), builder.and_(exponent, I128(1)))
    product = cgutils.alloca_once_value(builder, I128(1))
    with cgutils.for_range(
        builder, builder.select(builder.icmp_signed("<", exponent, capped), exponent, capped)
    ):
        builder.store(of_integers("*", emitter, builder.load(product), base), product)
    return builder.load(product)


def shift(symbol: str, emitter: Emitter, number: Any, count: Any, may_wrap: bool) -> Any:
    builder = emitter.builder
    emitter.fail_if(builder.icmp_signed("<", count, I128(0)), "ValueError: negative shift count")
    count = builder.select(builder.icmp_signed("<", count, I128(127)), count, I128(127))
    if symbol == ">>":
        return builder.ashr(number, count)
    shifted = builder.shl(number, count)
    if not may_wrap:
        emitter.fail_if(builder.icmp_signed("!=", builder.ashr(shifted, count), number), TOO_LARGE)
        # Only this result could hide that the count was capped.
        emitter.fail_if(builder.icmp_signed("==", shifted, I128(-(2**127))), TOO_LARGE)
    return shifted


def of_floats(symbol: str, emitter: Emitter, left: Any, right: Any) -> Any:
    builder, zero = emitter.builder, F64(0)
    if exact := {"+": builder.fadd, "-": builder.fsub, "*": builder.fmul}.get(symbol):
        return exact(left, right)
    if symbol == "**":
        pole = builder.and_(builder.fcmp_ordered("==", left, zero), builder.fcmp_ordered("<", right, zero))
        pole = builder.and_(pole, builder.fcmp_ordered("<", magnitude(emitter, right), INFINITY))
        emitter.fail_if(pole, "ZeroDivisionError: zero to a negative power")
        return call_math("pow", emitter, left, right).ir
    emitter.fail_if(builder.fcmp_ordered("==", right, zero), "ZeroDivisionError: division by zero")
    return builder.fdiv(left, right) if symbol == "/" else floor_floats(symbol, emitter, left, right)


def floor_floats(symbol: str, emitter: Emitter, left: Any, right: Any) -> Any:
    """The `symbol` is `//` or `%`."""
    builder, zero = emitter.builder, F64(0)
    remainder = builder.frem(left, right)
    signs_differ = builder.xor(
        builder.fcmp_ordered("<", remainder, zero), builder.fcmp_ordered("<", right, zero)
    )
    rounded_up = builder.and_(signs_differ, builder.fcmp_unordered("!=", remainder, zero))
    if symbol == "%":
        remainder = builder.select(rounded_up, builder.fadd(remainder, right), remainder)
        return emitter.call("llvm.copysign.f64", F64, remainder, right)
    quotient = builder.fsub(
        builder.fdiv(builder.fsub(left, remainder), right), builder.uitofp(rounded_up, F64)
    )
    below = emitter.call("floor", F64, quotient)
    is_nearer_above = builder.fcmp_ordered(">", builder.fsub(quotient, below), F64(0.5))
    nearest = builder.fadd(below, builder.uitofp(is_nearer_above, F64))
    # A quotient of zero has a sign too.
    return emitter.call("llvm.copysign.f64", F64, nearest, builder.fdiv(left, right))
