"""Applies an operation that is written for single kinds to values whose kind is known only when they run."""

import itertools
from collections.abc import Callable
from functools import reduce
from typing import Any

from numba.core import cgutils

from .emitter import Emitter, Operation, Refusal, Value
from .kinds import (
    AS_PLAIN,
    BOOL,
    FLOAT,
    FLOAT64,
    I1,
    I64,
    INT,
    NUMBER,
    OneOf,
    describe,
    is_meant_as_array,
    may_be_array,
    members_of,
    tag_for,
    union_of,
)

EMPTY_SUM = "; if this int is the `sum` of no arrays, give that `start=numpy.zeros(...)`"


def tag_of(emitter: Emitter, value: Value) -> Any:
    if value.type == NUMBER:
        value = emitter.cast(value, union_of(BOOL, NUMBER))
    if isinstance(value.type, OneOf):
        return emitter.builder.extract_value(value.ir, OneOf.TAG)
    return I64(tag_for(value.type))


def has_any(emitter: Emitter, tag: Any, *kinds: Any) -> Any:
    return cgutils.is_not_null(emitter.builder, emitter.builder.and_(tag, I64(tag_for(*kinds))))


def narrow(emitter: Emitter, value: Value, kind: Any) -> Value:
    """Gives what is in a union that is known to hold this kind."""
    builder = emitter.builder
    if value.type == kind:
        return value
    if value.type == NUMBER:
        return Value(kind, builder.extract_value(value.ir, 1 if kind == INT else 2))
    field = builder.extract_value(value.ir, OneOf.field_for(kind))
    return Value(kind, builder.trunc(field, I1) if AS_PLAIN.get(kind) == BOOL else field)


def as_number(emitter: Emitter, value: Value) -> Value:
    """Fails the job if what is meant as a number is an array this time. Anything else is left as it is."""

    def of_kind(it: Value) -> Value:
        if may_be_array(it.type):
            raise Refusal(f"expected a number, found {describe(it.type)}")
        return it

    is_either = may_be_array(value.type) and not is_meant_as_array(value.type)
    return cases(emitter, of_kind, value) if is_either else value


def plain(emitter: Emitter, value: Value) -> Value:
    """Gives a number as one of Python's, for a use in which only its value counts."""
    value = as_number(emitter, emitter.present(value))
    if not isinstance(value.type, OneOf) or may_be_array(value.type):
        return Value(AS_PLAIN.get(value.type, value.type), value.ir)
    kinds = {AS_PLAIN[it] for it in value.type.members}
    if len(kinds) == 1 or FLOAT not in kinds:
        return narrow(emitter, value, INT if INT in kinds else kinds.pop())
    is_float = has_any(emitter, tag_of(emitter, value), FLOAT, FLOAT64)
    return emitter.select(is_float, narrow(emitter, value, FLOAT), narrow(emitter, value, INT))


def cases(emitter: Emitter, operate: Callable[..., Value], *values: Value) -> Value:
    """Writes the operation once for each kinds that the values may have, and runs the one that suits.

    The kinds of two values need not be independent, so a case that is refused may never arise. It fails the
    job if it does. The whole is refused if all cases are, or all in which what is meant as an array is one.
    """
    builder, values = emitter.builder, tuple(map(emitter.present, values))
    are_meant = [is_meant_as_array(it.type) for it in values]

    def arrays_in(kinds: tuple[Any, ...]) -> int:
        return sum(map(may_be_array, itertools.compress(kinds, are_meant)))

    choices = sorted(itertools.product(*(members_of(it.type) for it in values)), key=arrays_in, reverse=True)
    if len(choices) == 1:
        return operate(*values)
    unify, of, first_refusal = emitter.context.typing_context.unify_pairs, None, None
    results: list[tuple[Value, Any]] = []
    for kinds in choices:
        if first_refusal and not results and arrays_in(kinds) < arrays_in(choices[0]):
            break
        case, others = builder.append_basic_block(), builder.append_basic_block()
        tests = (
            builder.icmp_unsigned("==", tag_of(emitter, value), I64(tag_for(kind)))
            for value, kind in zip(values, kinds, strict=True)
            if value.type != kind
        )
        builder.cbranch(reduce(builder.and_, tests), case, others)
        builder.position_at_end(case)
        blocks_before = len(builder.function.blocks)
        try:
            result = operate(*(narrow(emitter, *it) for it in zip(values, kinds, strict=True)))
            if (wider := unify(of, result.type) if results else result.type) is None:
                raise Refusal(f"this is sometimes {describe(of)} and sometimes {describe(result.type)}")
            of = wider
            results.append((result, builder.block))
        except Refusal as refusal:
            first_refusal = first_refusal or refusal
            del builder.function.blocks[blocks_before:]
            case.instructions, case.terminator = [], None
            builder.position_at_end(case)
            is_sum = INT in itertools.compress(kinds, are_meant)
            emitter.fail(emitter.text(f"TypeError: {refusal}{EMPTY_SUM * is_sum} ({emitter.place})"))
        builder.position_at_end(others)
    if first_refusal and not results:
        raise first_refusal
    builder.unreachable()
    return _join(emitter, of, results)


def _join(emitter: Emitter, of: Any, results: list[tuple[Value, Any]]) -> Value:
    """Leads the open blocks of the `results` to one, and gives the result of whichever ran."""
    builder = emitter.builder
    builder.position_at_end(end := builder.append_basic_block())
    joined = builder.phi(emitter.context.get_value_type(of))
    for result, block in results:
        builder.position_at_end(block)
        joined.add_incoming(emitter.cast(result, of).ir, builder.block)
        builder.branch(end)
    builder.position_at_end(end)
    return Value(of, joined)


def of_one(operation: Operation) -> Operation:
    """Makes an operation on one value of a single kind take a union."""
    return lambda emitter, value, /: cases(emitter, lambda it: operation(emitter, it), value)


def of_two(operation: Operation) -> Operation:
    return lambda emitter, one, other, /: cases(emitter, lambda *both: operation(emitter, *both), one, other)
