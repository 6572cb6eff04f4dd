"""The bridge between our operations and numba.

An *operation* is a function that takes an `Emitter` and `Value`s, writes LLVM instructions and returns a
`Value`, or raises `Refusal`. Its type is found by running it on a scratch function, so it is written once.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import numpy
from llvmlite import ir
from numba.core import callconv, cgutils, errors, types
from numba.extending import intrinsic, lower_cast

from ..source import CompileError, LastingError, Place
from . import references
from .kinds import (
    BOOL,
    F64,
    FLOAT,
    FLOAT64,
    I1,
    I32,
    I64,
    I128,
    INT,
    INT64,
    NONE,
    NUMBER,
    NUMPY_BOOL,
    UINT64,
    WORDS,
    ArrayType,
    Numeric,
    OneOf,
    Origin,
    Record,
    Scalar,
    describe,
    tag_for,
    tuple_of,
)
from .plain import redefined_by

FAILED = I32(callconv.FIRST_USEREXC + 1)
"""A function's status when the place of numba's exception holds one of our texts instead."""
NUMPY_CLASSES: dict[type, Scalar] = {
    **{numpy.longlong: INT64, numpy.ulonglong: UINT64},
    **{numpy.bool_: NUMPY_BOOL, numpy.int64: INT64, numpy.uint64: UINT64, numpy.float64: FLOAT64},
}


class Value(NamedTuple):
    type: Any
    ir: Any


Operation = Callable[..., Value]


class Refusal(Exception):
    """An operation cannot take values of these types."""


class LastingRefusal(Refusal):
    """The interpreter would refuse this too."""


def check_plain(of: type) -> None:
    if name := redefined_by(of):
        raise Refusal(
            f"{of.__name__} defines its own {name}, which a compiled program would not use; "
            "keep to plain numbers and records, and write that as a function"
        )


class Emitter:
    """Writes instructions for one place in the source, into a function with numba's calling convention."""

    def __init__(self, context: Any, builder: ir.IRBuilder, place: Place | str) -> None:
        self.context, self.builder, self.place = context, builder, place
        self.subclassed: dict[type, str] = context.subclassed
        """For `int` and `float`, the name of a constant that is of some other subclass, such as an enum."""
        self.temporaries: list[Any] = []
        """The addresses at which `own` keeps blocks. Each holds null except during the operation."""

    def own(self, value: Value) -> Value:
        """Takes over a new reference, which lasts until `finish` or until this place is passed again."""
        for block in references.blocks_in(self.context, self.builder, *value):
            slot = cgutils.alloca_once(self.builder, WORDS)
            references.release(self.builder, self.builder.load(slot))
            self.builder.store(block, slot)
            self.temporaries.append(slot)
        return value

    def finish(self, result: Value) -> Value:
        """Ends an operation. The caller gets a reference to the result, and all else is released."""
        self.context.nrt.incref(self.builder, *result)
        for slot in self.temporaries:
            references.release(self.builder, self.builder.load(slot))
            self.builder.store(WORDS(None), slot)
        return result

    def constant(self, datum: Any) -> Value:
        if datum is None:
            return Value(NONE, self.context.get_dummy_value())
        if type(datum) is numpy.ndarray:
            return self.constant_array(datum)
        if kind := NUMPY_CLASSES.get(type(datum)):
            return Value(kind, self.constant(datum.item()).ir)
        if isinstance(datum, int | float | tuple):
            check_plain(type(datum))
        if isinstance(datum, tuple):
            return self.pack(map(self.constant, datum), type(datum) if hasattr(datum, "_fields") else None)
        if isinstance(datum, bool):
            return Value(BOOL, I1(datum))
        if isinstance(datum, float):
            return Value(FLOAT, F64(float(datum)))
        if isinstance(datum, int) and datum.bit_length() < I128.width:
            return Value(INT, I128(int(datum)))
        raise Refusal(
            f"a constant may be a number, a tuple, a record or a plain array, but not {datum!r:.40}"
        )

    def constant_array(self, array: Any) -> Value:
        item = NUMPY_CLASSES.get(array.dtype.type)
        if not item or not 1 <= array.ndim <= 2 or not array.size:
            raise Refusal("a constant array has one or two axes, and items of float64, int64, uint64 or bool")
        items = ir.ArrayType(F64 if item == FLOAT64 else I64, array.size)((array.ravel() * 1).tolist())
        words = self.builder.bitcast(cgutils.global_constant(self.builder, "array", items), WORDS)
        reference = cgutils.make_anonymous_struct(self.builder, [WORDS(None), words])
        return Value(ArrayType(item, array.shape, Origin.CONSTANT), reference)

    def pack(self, fields: Iterable[Value], record: type | None = None) -> Value:
        if record:
            check_plain(record)
        fields = list(fields)
        of = tuple_of([field.type for field in fields], record)
        return Value(of, self.context.make_tuple(self.builder, of, [field.ir for field in fields]))

    def unpack(self, value: Value) -> list[Value]:
        if not isinstance(value.type, types.BaseTuple):
            raise Refusal(f"expected a tuple, found {describe(value.type)}")
        return [Value(of, self.builder.extract_value(value.ir, nth)) for nth, of in enumerate(value.type)]

    def cast(self, value: Value, to: types.Type) -> Value:
        return Value(to, self.context.cast(self.builder, value.ir, value.type, to))

    def select(self, condition: Any, then: Value, otherwise: Value) -> Value:
        both = self.context.typing_context.unify_pairs(then.type, otherwise.type)
        if both is None:
            raise Refusal(f"this is sometimes {describe(then.type)} and sometimes {describe(otherwise.type)}")
        return Value(
            both, self.builder.select(condition, self.cast(then, both).ir, self.cast(otherwise, both).ir)
        )

    def branch(self, condition: Any, then: Callable[[], Value], otherwise: Callable[[], Value]) -> Value:
        """As `select`, but only the operation that is chosen runs, and so can fail."""
        builder, ends = self.builder, []
        with builder.if_else(condition) as arms:
            for arm, operation in zip(arms, (then, otherwise), strict=True):
                with arm:
                    ends.append((operation(), builder.block))
        results = [Value(result.type, builder.phi(result.ir.type)) for result, _ in ends]
        for nth, (result, block) in enumerate(ends):
            results[nth].ir.add_incoming(result.ir, block)
            results[1 - nth].ir.add_incoming(results[1 - nth].ir.type(None), block)
        return self.select(condition, *results)

    def optional(self, is_present: Any, value: Value) -> Value:
        return self.select(is_present, value, self.constant(None))

    def is_none(self, value: Value) -> Any:
        if isinstance(value.type, types.Optional):
            return self.builder.not_(self.context.make_helper(self.builder, value.type, value.ir).valid)
        return I1(value.type == NONE)

    def present(self, value: Value) -> Value:
        """What is in a value that might have been None."""
        if not isinstance(value.type, types.Optional):
            return value
        self.fail_if(self.is_none(value), "TypeError: this value is None")
        return Value(value.type.type, self.context.make_helper(self.builder, value.type, value.ir).data)

    def call(self, name: str, returns: ir.Type, *arguments: Any) -> Any:
        """Calls a function of the C library's or LLVM's."""
        signature = ir.FunctionType(returns, [argument.type for argument in arguments])
        return self.builder.call(
            cgutils.get_or_insert_function(self.builder.module, signature, name), arguments
        )

    def text(self, text: str) -> Any:
        return self.context.insert_const_string(self.builder.module, text)

    def fail_if(self, condition: Any, message: str) -> None:
        with cgutils.if_unlikely(self.builder, condition):
            self.fail(self.text(f"{message} ({self.place})"))

    def fail(self, text: Any) -> None:
        exception = self.builder.function.args[1]
        self.builder.store(self.builder.bitcast(text, exception.type.pointee), exception)
        self.builder.ret(FAILED)

    def fits_in_word(self, number: Any) -> Any:
        return self.builder.icmp_signed(
            "==", self.builder.sext(self.builder.trunc(number, I64), I128), number
        )

    def round_to_float(self, number: Any) -> Any:
        """One instruction for an integer that fits in a word, rather than a call."""
        builder = self.builder
        before, quick = builder.block, builder.sitofp(builder.trunc(number, I64), F64)
        with builder.if_then(builder.not_(self.fits_in_word(number)), likely=False):
            slow_block, slow = builder.block, self.call("__floattidf", F64, number)
        rounded = builder.phi(F64)
        rounded.add_incoming(quick, before)
        rounded.add_incoming(slow, slow_block)
        return rounded


@lower_cast(types.Boolean, Scalar)
@lower_cast(types.BooleanLiteral, Scalar)
@lower_cast(Scalar, Scalar)
def widen(context: Any, builder: ir.IRBuilder, of: Any, to: Any, datum: Any) -> Any:
    if of == FLOAT:
        return cgutils.make_anonymous_struct(builder, [I1(False), I128(0), datum])
    whole = datum if of == INT else builder.zext(datum, I128)
    if to == INT:
        return whole
    nearest = Emitter(context, builder, "").round_to_float(whole)
    return cgutils.make_anonymous_struct(builder, [I1(True), whole, nearest])


@lower_cast(types.Boolean, OneOf)
@lower_cast(types.BooleanLiteral, OneOf)
@lower_cast(Numeric, OneOf)
def tag(_context: Any, builder: ir.IRBuilder, of: Any, to: OneOf, datum: Any) -> Any:
    if isinstance(of := types.unliteral(of), OneOf):
        fields = dict(enumerate(cgutils.unpack_tuple(builder, datum)))
    elif of == NUMBER:
        is_int, whole, real = cgutils.unpack_tuple(builder, datum)
        kind = builder.select(is_int, I64(tag_for(INT)), I64(tag_for(FLOAT)))
        fields = {OneOf.TAG: kind, OneOf.WHOLE: whole, OneOf.REAL: builder.select(is_int, F64(0), real)}
    else:
        datum = builder.zext(datum, I128) if datum.type == I1 else datum
        fields = {OneOf.TAG: I64(tag_for(of)), OneOf.field_for(of): datum}
    union = to.kept_as(None)
    for nth, field in fields.items():
        union = builder.insert_value(union, field, nth)
    return union


lower_cast(ArrayType, ArrayType)(lambda _context, _builder, _of, _to, reference: reference)


@lower_cast(Record, types.BaseTuple)
def widen_fields(context: Any, builder: ir.IRBuilder, of: Any, to: Any, record: Any) -> Any:
    fields = zip(cgutils.unpack_tuple(builder, record), of, to, strict=True)
    return context.make_tuple(builder, to, [context.cast(builder, *field) for field in fields])


def begin_function(context: Any, module: ir.Module, name: str, arguments: Sequence[Any]) -> ir.IRBuilder:
    function = ir.Function(module, context.call_conv.get_function_type(NONE, arguments), name)
    return ir.IRBuilder(function.append_basic_block())


class Site:
    """An operation at one place in the source, which numba sees as a function of one tuple."""

    def __init__(self, context: Any, place: Place, operation: Operation) -> None:
        self.refusal: CompileError | None = None
        """Why the last types were refused. Inference tries incomplete ones first, so it may yet pass."""

        def lower(context: Any, builder: ir.IRBuilder, of: Any, operands: Any) -> Value:
            emitter = Emitter(context, builder, place)
            values = emitter.unpack(Value(of, operands))
            values = [emitter.cast(value, types.unliteral(value.type)) for value in values]
            return emitter.finish(operation(emitter, *values))

        def infer(_typing_context: Any, operands: Any) -> Any:
            scratch = begin_function(context, context.create_module("scratch"), "scratch", [])
            try:
                result = lower(context, scratch, operands, context.get_constant_undef(operands))
            except (Refusal, CompileError) as error:
                kind = LastingError if isinstance(error, LastingRefusal) else CompileError
                self.refusal = error if isinstance(error, CompileError) else kind(place, str(error))
                raise errors.TypingError(str(error)) from None
            self.refusal = None
            return result.type(
                operands
            ), lambda context, builder, _, packed: lower(context, builder, operands, packed[0]).ir

        self.function = intrinsic(infer)
