"""NumPy's arrays of one or two axes, whose shapes are known when compiling.

An array is a pointer to its items, so two names can share one, as in Python. Each operation writes its result
to its own place on the stack, and such an array is *transient*: it lasts until that operation runs again. One
that must last longer is copied, by `hold` or by `keep`. Only `keep` takes memory that grows in a loop.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy
from llvmlite import ir
from numba.core import cgutils, types
from numba.core.typeconv import Conversion
from numba.extending import lower_cast, models, register_model

from ..layout import MAX_WORDS
from . import arithmetic, memory
from .arithmetic import as_float, as_int, compare, magnitude, plain
from .emitter import (
    BOOL,
    F64,
    FLOAT,
    I64,
    I128,
    INT,
    NUMBER,
    WORDS,
    Emitter,
    Operation,
    Refusal,
    Value,
    describe,
)

Shape = tuple[int, ...]


class ArrayType(types.Type):
    def __init__(self, item: Any, shape: Shape, *, is_transient: bool) -> None:
        super().__init__(f"Array[{item}, {', '.join(map(str, shape))}]")
        self.item, self.shape, self.is_transient = item, shape, is_transient
        self.size = math.prod(shape)

    @property
    def key(self) -> tuple[str, bool]:
        return self.name, self.is_transient

    def unify(self, _context: Any, other: types.Type) -> types.Type | None:
        if not isinstance(other, ArrayType) or other.name != self.name:
            return None
        return self if self.is_transient else other

    def can_convert_to(self, context: Any, other: types.Type) -> Conversion | None:
        return Conversion.safe if self.unify(context, other) == other else None


register_model(ArrayType)(lambda manager, of: models.PrimitiveModel(manager, of, WORDS))
lower_cast(ArrayType, ArrayType)(lambda _context, _builder, _of, _to, items: items)


def is_array(value: Value) -> bool:
    return isinstance(getattr(value.type, "type", value.type), ArrayType)


def expect_array(emitter: Emitter, value: Value, axes: int | None = None) -> Value:
    if not is_array(value := emitter.present(value)) or axes not in (None, len(value.type.shape)):
        wanted = {None: "an array", 1: "a vector", 2: "a matrix"}[axes]
        raise Refusal(f"expected {wanted}, found {describe(value.type)}")
    return value


def new(emitter: Emitter, item: Any, shape: Shape) -> Value:
    """Its items are yet to be written."""
    of = ArrayType(item, shape, is_transient=True)
    if of.size > MAX_WORDS:
        raise Refusal(f"an array has at most {MAX_WORDS} items")
    emitter.context.met.has_arrays = True
    return Value(of, memory.on_stack(emitter, words_in(emitter, of)))


def words_in(emitter: Emitter, of: ArrayType) -> int:
    return of.size * memory.words_in(emitter, of.item)


@contextmanager
def each(emitter: Emitter, count: int) -> Iterator[Any]:
    with cgutils.for_range(emitter.builder, I64(count)) as loop:
        yield loop.index


def item_of(emitter: Emitter, value: Value, nth: Any) -> Value:
    """Counts row by row. A number stands for all items."""
    return memory.load_item(emitter, value.type.item, value.ir, nth) if is_array(value) else value


def put(emitter: Emitter, array: Value, nth: Any, item: Value) -> None:
    number = (as_float if array.type.item == FLOAT else as_int)(emitter, item)
    memory.store_item(emitter, Value(array.type.item, number), array.ir, nth)


def build(emitter: Emitter, item: Any, shape: Shape, item_at: Callable[[Any], Value]) -> Value:
    array = new(emitter, item, shape)
    with each(emitter, array.type.size) as nth:
        put(emitter, array, nth, item_at(nth))
    return array


def item_type_for(*kinds: Any) -> Any:
    return INT if {getattr(kind, "item", kind) for kind in kinds} <= {INT, BOOL} else FLOAT


def copy(emitter: Emitter, array: Value) -> Value:
    array = expect_array(emitter, array)
    result = new(emitter, array.type.item, array.type.shape)
    memory.copy_words(emitter, result.ir, array.ir, I64(words_in(emitter, array.type)))
    return result


def hold(emitter: Emitter, value: Value) -> Value:
    """Makes the arrays in a value last until this operation runs again."""
    return _with_transients(emitter, value, copy)


def keep(emitter: Emitter, value: Value) -> Value:
    """Makes the arrays in a value last for the whole call."""

    def move(emitter: Emitter, array: Value) -> Value:
        words = I64(words_in(emitter, array.type))
        memory.copy_words(emitter, items := memory.allocate(emitter, words), array.ir, words)
        return Value(ArrayType(array.type.item, array.type.shape, is_transient=False), items)

    return _with_transients(emitter, value, move)


def _has_transients(of: Any) -> bool:
    if isinstance(of, types.BaseTuple):
        return any(map(_has_transients, of))
    return _has_transients(of.type) if isinstance(of, types.Optional) else getattr(of, "is_transient", False)


def _with_transients(emitter: Emitter, value: Value, move: Operation) -> Value:
    if not _has_transients(value.type):
        return value
    if isinstance(value.type, types.Optional):
        return emitter.branch(
            emitter.is_none(value),
            lambda: emitter.constant(None),
            lambda: _with_transients(emitter, emitter.present(value), move),
        )
    if isinstance(value.type, types.BaseTuple):
        fields = [_with_transients(emitter, field, move) for field in emitter.unpack(value)]
        return emitter.pack(fields, getattr(value.type, "instance_class", None))
    return move(emitter, value)


# Indexing.


def part_at(emitter: Emitter, array: Value, nth: Any) -> Value:
    """Gives an item of a vector, or a row of a matrix, which shares its items. `nth` is in range."""
    of, nth = array.type, emitter.builder.trunc(nth, I64)
    if len(of.shape) == 1:
        return item_of(emitter, array, nth)
    row = ArrayType(of.item, of.shape[1:], is_transient=of.is_transient)
    return Value(row, emitter.builder.gep(array.ir, [emitter.builder.mul(nth, I64(words_in(emitter, row)))]))


def assign(emitter: Emitter, array: Value, value: Value) -> Value:
    """Gives all of the array's items those of `value`."""
    common_shape(array, value := emitter.present(value))
    with each(emitter, array.type.size) as nth:
        put(emitter, array, nth, item_of(emitter, value, nth))
    return array


# Arithmetic. As in NumPy, floats give infinity or NaN where Python's would raise.


def common_shape(*values: Value) -> Shape:
    shapes: set[Shape] = {value.type.shape for value in values if is_array(value)}
    if len(shapes) > 1:
        raise Refusal(f"the shapes of {' and '.join(describe(value.type) for value in values)} differ")
    return shapes.pop() if shapes else ()


def item_by_item(operation: Operation, emitter: Emitter, *values: Value, item: Any = None) -> Value:
    values = tuple(plain(emitter, value) for value in values)
    if not (shape := common_shape(*values)):
        return operation(emitter, *values)
    item = item or item_type_for(*(value.type for value in values))
    return build(
        emitter, item, shape, lambda nth: operation(emitter, *(item_of(emitter, it, nth) for it in values))
    )


def binary(symbol: str, emitter: Emitter, left: Value, right: Value, *, may_wrap: bool = False) -> Value:
    """Any operator, on arrays or on numbers."""
    if symbol == "@":
        return product(emitter, left, right)
    if not is_array(left) and not is_array(right):
        return arithmetic.binary(symbol, emitter, left, right, may_wrap=may_wrap)
    if symbol in ("+", "-", "*"):
        return item_by_item(partial(arithmetic.binary, symbol), emitter, left, right)
    if symbol == "/":
        return of_floats(emitter.builder.fdiv, emitter, left, right)
    if symbol == "**" and item_type_for(emitter.present(left).type, emitter.present(right).type) == FLOAT:
        return of_floats(partial(emitter.call, "llvm.pow.f64", F64), emitter, left, right)
    raise Refusal(f"`{symbol}` is not for these arrays in a compiled program")


def in_place(symbol: str, emitter: Emitter, left: Value, right: Value) -> Value:
    """An operator such as `+=`, which changes an array for all its names."""
    result = binary(symbol, emitter, left, right)
    return assign(emitter, emitter.present(left), result) if is_array(left) else result


def unary(symbol: str, emitter: Emitter, operand: Value) -> Value:
    if is_array(operand) and symbol != "not":
        return item_by_item(partial(arithmetic.unary, symbol), emitter, operand)
    return arithmetic.unary(symbol, emitter, operand)


def of_floats(instruction: Callable[..., Any], emitter: Emitter, *values: Value) -> Value:
    def operate(emitter: Emitter, *items: Value) -> Value:
        return Value(FLOAT, instruction(*(as_float(emitter, item) for item in items)))

    return item_by_item(operate, emitter, *values, item=FLOAT)


def universal(name: str, emitter: Emitter, value: Value, /) -> Value:
    return of_floats(partial(emitter.call, name, F64), emitter, value)


def extreme(symbol: str, emitter: Emitter, one: Value, other: Value, /) -> Value:
    """Of two numbers. A NaN wins."""
    if item_type_for(one.type, other.type) == FLOAT:
        one, other = (Value(FLOAT, as_float(emitter, it)) for it in (one, other))
    real = as_float(emitter, other)
    wins = emitter.builder.or_(
        compare(symbol, emitter, other, one).ir, emitter.builder.fcmp_unordered("uno", real, real)
    )
    return emitter.select(wins, other, one)


def fold(emitter: Emitter, count: int, item_at: Callable[[Any], Value], merge: Operation) -> Value:
    first = item_at(I64(0))
    total = cgutils.alloca_once_value(emitter.builder, first.ir)
    with each(emitter, count - 1) as before:
        item = item_at(emitter.builder.add(before, I64(1)))
        emitter.builder.store(merge(emitter, Value(first.type, emitter.builder.load(total)), item).ir, total)
    return Value(first.type, emitter.builder.load(total))


def reduce(merge: Operation, emitter: Emitter, array: Value, /) -> Value:
    array = expect_array(emitter, array)
    return fold(emitter, array.type.size, partial(item_of, emitter, array), merge)


add, multiply = partial(arithmetic.binary, "+"), partial(arithmetic.binary, "*")


def mean(emitter: Emitter, array: Value, /) -> Value:
    return arithmetic.binary(
        "/", emitter, reduce(add, emitter, array), emitter.constant(emitter.present(array).type.size)
    )


def norm(emitter: Emitter, array: Value, /) -> Value:
    return universal("sqrt", emitter, reduce(add, emitter, item_by_item(multiply, emitter, array, array)))


def product(emitter: Emitter, left: Value, right: Value, /) -> Value:
    builder, left, right = emitter.builder, expect_array(emitter, left), expect_array(emitter, right)
    (*rows, inner), (depth, *columns) = left.type.shape, right.type.shape
    if inner != depth:
        raise Refusal(f"{describe(left.type)} cannot be multiplied by {describe(right.type)}")
    width = I64(math.prod(columns))

    def item_at(nth: Any) -> Value:
        def term(k: Any) -> Value:
            one = item_of(emitter, left, builder.add(builder.mul(builder.udiv(nth, width), I64(inner)), k))
            return multiply(
                emitter,
                one,
                item_of(emitter, right, builder.add(builder.mul(k, width), builder.urem(nth, width))),
            )

        return fold(emitter, inner, term, add)

    shape = (*rows, *columns)
    return build(emitter, item_type_for(left.type, right.type), shape, item_at) if shape else item_at(I64(0))


def outer(emitter: Emitter, left: Value, right: Value, /) -> Value:
    left, right = expect_array(emitter, left, 1), expect_array(emitter, right, 1)
    result = new(emitter, item_type_for(left.type, right.type), left.type.shape + right.type.shape)
    with each(emitter, left.type.size) as row:
        factor, items = item_of(emitter, left, row), part_at(emitter, result, row)
        with each(emitter, right.type.size) as column:
            put(emitter, items, column, multiply(emitter, factor, item_of(emitter, right, column)))
    return result


def absolute(emitter: Emitter, value: Value, /) -> Value:
    def of_number(emitter: Emitter, number: Value) -> Value:
        def of_int(whole: Any) -> Value:
            is_negative = emitter.builder.icmp_signed("<", whole, I128(0))
            return emitter.select(
                is_negative, arithmetic.unary("-", emitter, Value(INT, whole)), Value(INT, whole)
            )

        return arithmetic.by_kind(
            emitter, number, of_int, lambda real: Value(FLOAT, magnitude(emitter, real))
        )

    return item_by_item(of_number, emitter, value) if is_array(value) else of_number(emitter, value)


# Making arrays.


def full(shape: Shape, emitter: Emitter, item: Value, /) -> Value:
    if (item := plain(emitter, item)).type in (NUMBER, BOOL):
        raise Refusal(f"an array's items are all floats or all ints, and this is {describe(item.type)}")
    return build(emitter, item.type, shape, lambda _: item)


def identity(shape: Shape, emitter: Emitter) -> Value:
    if len(shape) != 1:
        raise Refusal("an identity matrix has one size")
    step = I64(shape[0] + 1)

    def item_at(nth: Any) -> Value:
        return Value(BOOL, cgutils.is_null(emitter.builder, emitter.builder.urem(nth, step)))

    return build(emitter, FLOAT, shape * 2, item_at)


def of_items(emitter: Emitter, items: list[Value]) -> Value:
    if not items:
        raise Refusal("an array has at least one item")
    if any(map(is_array, items)):
        rows = [expect_array(emitter, row, 1) for row in items]
        array = new(emitter, item_type_for(*(row.type for row in rows)), (len(rows), *common_shape(*rows)))
        for nth, row in enumerate(rows):
            assign(emitter, part_at(emitter, array, I128(nth)), row)
        return array
    array = new(emitter, item_type_for(*(item.type for item in items)), (len(items),))
    for nth, item in enumerate(items):
        put(emitter, array, I64(nth), item)
    return array


def constant(emitter: Emitter, array: Any) -> Value:
    """Each use gives a copy, so changing that changes nothing else."""
    if array.dtype not in (numpy.float64, numpy.int64) or not 1 <= array.ndim <= 2 or not array.size:
        raise Refusal("a constant array has one or two axes, and items of float64 or int64")
    item, of = (FLOAT, F64) if array.dtype == numpy.float64 else (INT, I128)
    items = ir.Constant(ir.ArrayType(of, array.size), array.ravel().tolist())
    stored = emitter.builder.bitcast(cgutils.global_constant(emitter.builder, "array", items), WORDS)
    return copy(emitter, Value(ArrayType(item, array.shape, is_transient=False), stored))


def filled_with(number: float) -> Operation:
    return lambda shape, emitter: full(shape, emitter, emitter.constant(number))


WITH_SHAPES: dict[Any, Operation] = {
    numpy.zeros: filled_with(0.0),
    numpy.ones: filled_with(1.0),
    numpy.full: full,
    numpy.eye: identity,
    numpy.identity: identity,
}
"""Their first argument is a shape, which must be known when compiling."""
METHODS: dict[str, Operation] = {
    "copy": copy,
    "dot": product,
    "max": partial(reduce, partial(extreme, ">")),
    "mean": mean,
    "min": partial(reduce, partial(extreme, "<")),
    "sum": partial(reduce, add),
}
FUNCTIONS: dict[Any, Operation] = {
    **{getattr(numpy, name): operation for name, operation in METHODS.items()},
    **{getattr(numpy, name): partial(universal, name) for name in ("exp", "log", "sqrt", "tanh")},
    abs: absolute,
    numpy.abs: absolute,
    numpy.linalg.norm: norm,
    numpy.maximum: lambda emitter, one, other, /: item_by_item(partial(extreme, ">"), emitter, one, other),
    numpy.minimum: lambda emitter, one, other, /: item_by_item(partial(extreme, "<"), emitter, one, other),
    numpy.outer: outer,
}
