"""The types of compiled code, and the bridge between our operations and numba.

An *operation* is a function that takes an `Emitter` and `Value`s, writes LLVM instructions and returns a
`Value`, or raises `Refusal`. Its type is found by running it on a scratch function, so it is written once.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

from llvmlite import ir
from numba.core import callconv, cgutils, errors, types
from numba.core.typeconv import Conversion
from numba.extending import intrinsic, lower_cast, models, register_model

from ..source import CompileError, Place
from .plain import redefined_by

I1, I32, I64, I128, F64 = ir.IntType(1), ir.IntType(32), ir.IntType(64), ir.IntType(128), ir.DoubleType()
TEXT, WORDS = ir.IntType(8).as_pointer(), I64.as_pointer()
FAILED = I32(callconv.FIRST_USEREXC + 1)
"""A function's status when the place of numba's exception holds one of our texts instead."""


class Scalar(types.Type):
    """A bool or a number. None is numba's own, which would turn an int into a float wherever they meet."""

    def unify(self, _context: Any, other: types.Type) -> types.Type | None:
        both = {self, types.unliteral(other)}
        return next((widest for widest, holds in HOLDS.items() if both <= holds), None)

    def can_convert_from(self, _context: Any, other: types.Type) -> Conversion | None:
        return Conversion.safe if types.unliteral(other) in HOLDS[self] else None


class Record(types.NamedTuple):
    """Unlike numba's own, it is one type whether a float field was given `0` or `0.5`."""

    def unify(self, context: Any, other: types.Type) -> types.Type | None:
        if not isinstance(other, Record) or other.instance_class is not self.instance_class:
            return None
        fields = [context.unify_pairs(mine, theirs) for mine, theirs in zip(self, other, strict=True)]
        return None if None in fields else Record(fields, self.instance_class)

    def can_convert_to(self, context: Any, other: types.Type) -> Conversion | None:
        return Conversion.safe if self.unify(context, other) == other else None


class Range(types.Type):
    """A start, a stop and a step. It is no tuple, so nothing that takes one can mistake it for one."""


class Handle(types.Type):
    """A pointer to words of the executor's. `meaning` is whatever else is known when compiling."""

    def __init__(self, name: str, meaning: Any = None) -> None:
        super().__init__(name)
        self.meaning = meaning

    @property
    def key(self) -> tuple[str, Any]:
        return self.name, self.meaning


FLOAT, BOOL, NONE = Scalar("float"), types.boolean, types.none
INT = Scalar("int")
"""Python's `int`, in 128 bits: ids and negative numbers both fit, which no type of numba's allows."""
NUMBER = Scalar("int or float")
"""Sometimes an int and sometimes a float. It holds whether it is an int, that int, and the nearest float."""
NUMPY_BOOL = Scalar("NumPy's bool")
"""What comparing floats gives if the program has one of NumPy's. It does not count as Python's bool does."""
HOLDS = {
    NUMPY_BOOL: {BOOL, NUMPY_BOOL},
    INT: {BOOL, INT},
    FLOAT: {FLOAT},
    NUMBER: {BOOL, INT, FLOAT, NUMBER},
}
"""For each type, those whose values a variable of it can hold."""
KEPT_AS = {NUMPY_BOOL: I1, INT: I128, FLOAT: F64, NUMBER: ir.LiteralStructType([I1, I128, F64])}
RANGE, BOUNDS = Range("range"), ir.ArrayType(I128, 3)
register_model(Range)(lambda manager, of: models.PrimitiveModel(manager, of, BOUNDS))
register_model(Scalar)(lambda manager, of: models.PrimitiveModel(manager, of, KEPT_AS[of]))
register_model(Record)(models.TupleModel)
register_model(Handle)(lambda manager, of: models.PrimitiveModel(manager, of, WORDS))


class Value(NamedTuple):
    type: Any
    ir: Any


Operation = Callable[..., Value]


class Refusal(Exception):
    """An operation cannot take values of these types."""


def check_plain(of: type) -> None:
    if name := redefined_by(of):
        raise Refusal(
            f"{of.__name__} defines its own {name}, which a compiled program would not use; "
            "keep to plain numbers and records, and write that as a function"
        )


def describe(of: types.Type) -> str:
    if isinstance(of, Record):
        return str(of.instance_class.__name__)
    if isinstance(of, types.BaseTuple):
        return f"tuple[{', '.join(map(describe, of))}]"
    return {NONE: "None"}.get(of, str(of))


class Emitter:
    """Writes instructions for one place in the source, into a function with numba's calling convention."""

    def __init__(self, context: Any, builder: ir.IRBuilder, place: Place | str) -> None:
        self.context, self.builder, self.place = context, builder, place
        self.numpy_float: str | None = context.known.numpy_float
        """The name of a constant of the program's that is NumPy's float. Any other float may come from it."""
        self.subclassed: dict[type, str] = context.subclassed
        """For `int` and `float`, the name of a constant that is of some other subclass, such as an enum."""

    def constant(self, datum: Any) -> Value:
        if datum is None:
            return Value(NONE, self.context.get_dummy_value())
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
        raise Refusal(f"a constant may be a number, a tuple, a record or an array, but not {datum!r:.40}")

    def pack(self, fields: Iterable[Value], record: type | None = None) -> Value:
        if record:
            check_plain(record)
        fields = list(fields)
        kinds = [field.type for field in fields]
        of = Record(kinds, record) if record else types.BaseTuple.from_types(kinds)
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
    if to == NUMPY_BOOL:
        return datum
    if of == FLOAT:
        return cgutils.make_anonymous_struct(builder, [I1(False), I128(0), datum])
    whole = datum if of == INT else builder.zext(datum, I128)
    if to == INT:
        return whole
    nearest = Emitter(context, builder, "").round_to_float(whole)
    return cgutils.make_anonymous_struct(builder, [I1(True), whole, nearest])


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
            return operation(emitter, *(emitter.cast(value, types.unliteral(value.type)) for value in values))

        def infer(_typing_context: Any, operands: Any) -> Any:
            scratch = begin_function(context, context.create_module("scratch"), "scratch", [])
            try:
                result = lower(context, scratch, operands, context.get_constant_undef(operands))
            except (Refusal, CompileError) as error:
                self.refusal = error if isinstance(error, CompileError) else CompileError(place, str(error))
                raise errors.TypingError(str(error)) from None
            self.refusal = None
            return result.type(
                operands
            ), lambda context, builder, _, packed: lower(context, builder, operands, packed[0]).ir

        self.function = intrinsic(infer)
