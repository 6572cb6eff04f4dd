"""NumPy's arrays of one or two axes, whose shapes are known when compiling.

An array is a counted reference to its items, which take a word each. Names and rows share the items as they
do in Python, and nothing is copied unless Python would copy it.

The `sum` of no arrays is a number, which NumPy takes for an array of one item. That is why arrays without
an axis exist, and why an axis of length 1 is broadcast.
"""

import itertools
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial, reduce
from typing import Any

import numpy
from numba.core import cgutils, types

from ..layout import MAX_WORDS
from . import arithmetic, memory, prelude, scalars
from .emitter import NUMPY_CLASSES, Emitter, LastingRefusal, Operation, Refusal, Value
from .ids import array_of_ids, id_from_word, number_of_id
from .kinds import (
    AS_PLAIN,
    F64,
    FLOAT,
    FLOAT64,
    I64,
    I128,
    ID,
    INT,
    INT64,
    NUMPY,
    NUMPY_BOOL,
    UINT64,
    ArrayType,
    Origin,
    Scalar,
    Shape,
    describe,
    is_meant_as_array,
    may_be_array,
    may_be_numpy,
    members_of,
    shape_of,
    with_origin,
)
from .scalars import DTYPES, as_numpy, convert
from .unions import cases, has_any, of_one, of_two, tag_of

CHANGES_A_CONSTANT = "this changes an array from outside the function, which no call may; change its copy()"


def is_array(value: Value) -> bool:
    """Whether it may be one."""
    return may_be_array(value.type)


def expect_array(value: Value, axes: int | None = None) -> Value:
    if not shape_of(value.type) or axes not in (None, len(shape_of(value.type))):
        wanted = {None: "an array", 1: "a vector", 2: "a matrix"}[axes]
        raise Refusal(f"expected {wanted}, found {describe(value.type)}")
    return value


def sometimes_array(value: Value) -> Value:
    return value if is_array(value) else expect_array(value)


def new(emitter: Emitter, item: Scalar, shape: Shape) -> Value:
    """Its items are yet to be written."""
    if (of := ArrayType(item, shape)).size > MAX_WORDS:
        raise Refusal(f"an array has at most {MAX_WORDS} items")
    return memory.counted(emitter, of, I64(of.size))


@contextmanager
def each(emitter: Emitter, count: int) -> Iterator[Any]:
    with cgutils.for_range(emitter.builder, I64(count)) as loop:
        yield loop.index


def address_of(emitter: Emitter, array: Value, nth: Any) -> Any:
    return emitter.builder.gep(memory.words_of(emitter, array.ir), [nth])


def item_of(emitter: Emitter, value: Value, nth: Any) -> Value:
    """Counts row by row. A number, or an array without an axis, stands for all items."""
    if not is_array(value):
        return value
    nth = nth if value.type.shape else I64(0)
    word = emitter.builder.load(address_of(emitter, value, nth))
    return (
        id_from_word(emitter, word)
        if value.type.item == ID
        else scalars.from_word(emitter, value.type.item, word)
    )


def put(emitter: Emitter, array: Value, nth: Any, item: Value) -> None:
    if array.type.item == ID:
        number = number_of_id(emitter, item)
    else:
        number = cases(emitter, lambda it: convert(emitter, it, array.type.item), item)
    emitter.builder.store(scalars.to_word(emitter, number), address_of(emitter, array, nth))


def build(emitter: Emitter, shape: Shape, item_at: Callable[[Any], Value]) -> Value:
    """The items are of one of NumPy's kinds. Without any axis this gives the only item."""
    if not shape:
        return item_at(I64(0))
    array = new(emitter, UINT64, shape)
    with each(emitter, array.type.size) as nth:
        emitter.builder.store(scalars.to_word(emitter, item := item_at(nth)), address_of(emitter, array, nth))
    return Value(ArrayType(item.type, shape), array.ir)


def copy(emitter: Emitter, array: Value) -> Value:
    return as_new_array(emitter, array) if is_array(array) else array


def as_new_array(emitter: Emitter, value: Value, /) -> Value:
    def of_kind(it: Value) -> Value:
        return assign(emitter, new(emitter, getattr(it.type, "item", it.type), shape_of(it.type)), it)

    return cases(emitter, of_kind, as_numpy(emitter, sometimes_array(value)))


# Indexing.


def part_at(emitter: Emitter, array: Value, nth: Any) -> Value:
    """Gives an item of a vector, or a row of a matrix, which shares its items. `nth` is in range."""
    of, nth = array.type, emitter.builder.trunc(nth, I64)
    if len(of.shape) == 1:
        return item_of(emitter, array, nth)
    row = ArrayType(of.item, of.shape[1:], of.origin)
    return Value(row, memory.part_of(emitter, array.ir, emitter.builder.mul(nth, I64(row.size))))


def set_part(emitter: Emitter, nth: Any, array: Value, value: Value) -> Value:
    """Replaces what `part_at` gives."""
    if len(array.type.shape) == 1:
        put(emitter, array, emitter.builder.trunc(nth, I64), value)
    else:
        cases(emitter, partial(assign, emitter, part_at(emitter, array, nth)), value)
    return emitter.constant(None)


def assign(emitter: Emitter, array: Value, value: Value) -> Value:
    """Gives all of the array's items those of `value`."""
    if shape_of(value.type) not in ((), array.type.shape):
        raise shapes_differ(array, value)
    with each(emitter, array.type.size) as nth:
        put(emitter, array, nth, item_of(emitter, value, nth))
    return array


def writable(emitter: Emitter, array: Value) -> Value:
    """Every write of the program's to an array passes here."""
    if array.type.origin == Origin.CONSTANT:
        raise LastingRefusal(CHANGES_A_CONSTANT)
    if Origin.CONSTANT in array.type.origin:
        is_constant = cgutils.is_null(emitter.builder, emitter.builder.extract_value(array.ir, 0))
        emitter.fail_if(is_constant, f"ValueError: {CHANGES_A_CONSTANT}")
    emitter.context.met.changed |= array.type.origin
    return array


def sum_of_list(loop: Operation, has_start: bool, may_act: bool, emitter: Emitter, *operands: Value) -> Value:
    """Python makes the whole list first, and the `loop` adds as it goes. That shows if arrays change.

    The operands are what is looped over, any start, and the variables that the comprehension reads.
    One that `may_act` can reach the vertex's value too.
    """
    marked = [Value(with_origin(it.type, Origin.OUTSIDE_A_SUM), it.ir) for it in operands]
    if has_start:
        marked[1] = operands[1]
    total = loop(emitter, *marked)
    outside = Origin.OUTSIDE_A_SUM | Origin.VALUE if may_act else Origin.OUTSIDE_A_SUM
    if is_array(total) and outside & emitter.context.known.changed:
        raise Refusal("arrays cannot be summed from a list while making such a list changes one; use a loop")
    return total


# Arithmetic.


def shapes_differ(*values: Value) -> Refusal:
    return Refusal(f"the shapes of {' and '.join(describe(value.type) for value in values)} differ")


def common_shape(*values: Value) -> Shape:
    shapes = {shape_of(value.type) for value in values} - {()}
    if len(shapes) < 2:
        return shapes.pop() if shapes else ()
    if len({*map(len, shapes)}) > 1 or any(len({*axis} - {1}) > 1 for axis in zip(*shapes, strict=True)):
        raise shapes_differ(*values)
    return tuple(numpy.broadcast_shapes(*shapes))


def broadcast_item(emitter: Emitter, value: Value, shape: Shape, nth: Any) -> Value:
    if (own := shape_of(value.type)) not in ((), shape):
        builder, width, own = emitter.builder, I64(shape[-1]), (1, *own)[-2:]
        row = builder.urem(builder.udiv(nth, width), I64(own[0]))
        nth = builder.add(builder.mul(row, I64(own[1])), builder.urem(nth, I64(own[1])))
    return item_of(emitter, value, nth)


def universal(name: str, emitter: Emitter, *values: Value) -> Value:
    """Applies one of NumPy's universal functions to numbers, or to arrays item by item."""

    def of_kinds(*operands: Value) -> Value:
        def item_at(nth: Any) -> Value:
            items = [broadcast_item(emitter, operand, shape, nth) for operand in operands]
            if name == "**" and any(map(is_array, operands)) and not shape_of(operands[1].type):
                return to_one_power(emitter, *items)
            return scalars.apply(name, emitter, *items)

        shape = common_shape(*operands)
        # Whether NumPy takes a broadcast exponent for a single power depends on how it orders its loops.
        if name == "**" and shape_of(operands[1].type) not in ((), shape):
            raise shapes_differ(*operands)
        return build(emitter, shape, item_at)

    return cases(emitter, of_kinds, *(values if len(values) > 1 else [as_numpy(emitter, *values)]))


def to_one_power(emitter: Emitter, item: Value, exponent: Value) -> Value:
    """NumPy takes an array's square root or square if it can, which differ at -inf and for bools."""
    if item.type == NUMPY_BOOL and exponent.type == INT:
        raise Refusal("`**` is not for an array of bools; multiply it by 1 first")
    if AS_PLAIN.get(exponent.type) != FLOAT:
        return scalars.apply("**", emitter, item, exponent)
    return emitter.branch(
        emitter.builder.fcmp_ordered("==", exponent.ir, F64(0.5)),
        lambda: scalars.apply("sqrt", emitter, convert(emitter, item, FLOAT64)),
        lambda: scalars.apply("**", emitter, item, exponent),
    )


def binary(symbol: str, emitter: Emitter, left: Value, right: Value, /, may_wrap: bool = False) -> Value:
    """Any operator, which is NumPy's if either operand is, and otherwise Python's."""

    def of_kinds(*operands: Value) -> Value:
        if any(may_be_numpy(it.type) for it in operands):
            return universal(symbol, emitter, *operands)
        return arithmetic.binary(symbol, emitter, *operands, may_wrap=may_wrap)

    if symbol == "@":
        return cases(emitter, partial(product, emitter), left, right)
    if may_be_numpy(left.type) or may_be_numpy(right.type):
        return cases(emitter, of_kinds, left, right)
    return of_kinds(left, right)


def in_place(symbol: str, emitter: Emitter, left: Value, right: Value) -> Value:
    """An operator such as `+=`, which changes an array for all its names."""

    def of_kinds(target: Value, operand: Value) -> Value:
        result = binary(symbol, emitter, target, operand)
        if not is_array(target):
            return result
        if shape_of(result.type) != target.type.shape:
            raise shapes_differ(target, result)
        return assign(emitter, writable(emitter, target), result)

    return cases(emitter, of_kinds, left, right) if is_array(left) else of_kinds(left, right)


def unary(symbol: str, emitter: Emitter, operand: Value, /) -> Value:
    """The `symbol` is `+`, `-`, `~` or `abs`."""

    def of_kind(it: Value) -> Value:
        if may_be_numpy(it.type):
            return universal({"+": "positive", "-": "negative"}.get(symbol, symbol), emitter, it)
        return arithmetic.unary(symbol, emitter, it)

    return cases(emitter, of_kind, operand) if may_be_numpy(operand.type) else of_kind(operand)


def fold(name: str, emitter: Emitter, count: int, item_at: Callable[[Any], Value]) -> Value:
    builder, first = emitter.builder, item_at(I64(0))
    if name == "+" and first.type == FLOAT64:
        # NumPy starts at 0.0, so no sum is -0.0.
        first = Value(FLOAT64, builder.fadd(first.ir, F64(0)))
    total = cgutils.alloca_once_value(builder, first.ir)
    with each(emitter, count - 1) as before:
        item = item_at(builder.add(before, I64(1)))
        builder.store(scalars.apply(name, emitter, Value(first.type, builder.load(total)), item).ir, total)
    return Value(first.type, builder.load(total))


def fold_items(name: str, prepare: Operation, emitter: Emitter, value: Value, /) -> Value:
    """Merges what `prepare` makes of each item. A number counts as an array of one."""

    def of_kind(array: Value) -> Value:
        size = math.prod(shape_of(array.type))
        return fold(name, emitter, size, lambda nth: prepare(emitter, item_of(emitter, array, nth)))

    return cases(emitter, of_kind, as_numpy(emitter, value))


def total(emitter: Emitter, array: Value, /) -> Value:
    def counted(emitter: Emitter, item: Value) -> Value:
        return convert(emitter, item, INT64) if item.type == NUMPY_BOOL else item

    return fold_items("+", counted, emitter, array)


def mean(emitter: Emitter, array: Value, /) -> Value:
    whole = fold_items("+", partial(convert, to=FLOAT64), emitter, array)
    return scalars.apply("/", emitter, whole, emitter.constant(math.prod(shape_of(array.type))))


def norm(emitter: Emitter, array: Value, /) -> Value:
    def square(emitter: Emitter, item: Value) -> Value:
        return scalars.apply("*", emitter, real := convert(emitter, item, FLOAT64), real)

    return scalars.apply("sqrt", emitter, fold_items("+", square, emitter, array))


def product(emitter: Emitter, left: Value, right: Value) -> Value:
    builder = emitter.builder
    (*rows, inner), (depth, *columns) = expect_array(left).type.shape, expect_array(right).type.shape
    if inner != depth:
        raise Refusal(f"{describe(left.type)} cannot be multiplied by {describe(right.type)}")
    width = I64(math.prod(columns))

    def item_at(nth: Any) -> Value:
        def term(k: Any) -> Value:
            one = item_of(emitter, left, builder.add(builder.mul(builder.udiv(nth, width), I64(inner)), k))
            other = item_of(emitter, right, builder.add(builder.mul(k, width), builder.urem(nth, width)))
            return scalars.apply("*", emitter, one, other)

        return fold("+", emitter, inner, term)

    return build(emitter, (*rows, *columns), item_at)


def dot(emitter: Emitter, left: Value, right: Value) -> Value:
    if shape_of(left.type) and shape_of(right.type):
        return product(emitter, left, right)
    result = universal("*", emitter, left, right)
    if math.prod(shape_of(result.type)) == 1 or result.type.item != FLOAT64:
        return result
    # NumPy has BLAS add the multiple to zeros, which does nothing for a factor of 0, even beside infinity.
    factor = convert(emitter, item_of(emitter, right if shape_of(left.type) else left, I64(0)), FLOAT64)
    zeros = full(result.type.shape, emitter, emitter.constant(0.0))
    is_zero = emitter.builder.fcmp_ordered("==", factor.ir, F64(0))
    return emitter.select(is_zero, zeros, universal("+", emitter, zeros, result))


def outer(emitter: Emitter, left: Value, right: Value) -> Value:
    shape = tuple(math.prod(shape_of(it.type)) for it in (left, right))
    result = new(emitter, promoted(*(getattr(it.type, "item", it.type) for it in (left, right))), shape)
    with each(emitter, shape[0]) as row:
        factor, items = item_of(emitter, left, row), part_at(emitter, result, row)
        with each(emitter, shape[1]) as column:
            put(emitter, items, column, scalars.apply("*", emitter, factor, item_of(emitter, right, column)))
    return result


def solve(emitter: Emitter, matrix: Value, sides: Value) -> Value:
    if expect_array(matrix, 2).type.shape != expect_array(sides).type.shape[:1] * 2:
        raise Refusal("the matrix must be square, and as long as the right side")
    one = emitter.constant(1.0)
    eliminate: Operation = emitter.context.operation_for(prelude.solve_in_place)
    return eliminate(emitter, universal("*", emitter, matrix, one), universal("*", emitter, sides, one))


# Making arrays.


def new_for_ids(emitter: Emitter, shape: Shape) -> Value:
    return Value(array_of_ids(emitter, shape), new(emitter, UINT64, shape).ir)


def promoted(one: Scalar, other: Scalar) -> Scalar:
    if ID in (one, other):
        raise Refusal("expected a number, found VertexId")
    return NUMPY_CLASSES[numpy.promote_types(DTYPES[one], DTYPES[other]).type]


def new_for(emitter: Emitter, parts: list[Any], tags: Any, shape: Shape) -> Value:
    """Gives an array of the dtype that holds parts of these types, whose `tags` have been joined by `|`."""
    builder, kinds = emitter.builder, {NUMPY_BOOL}
    for part in parts:
        items = [getattr(it, "item", it) for it in members_of(part)]
        kinds = set(itertools.starmap(promoted, itertools.product(kinds, items)))
    has = {kind: has_any(emitter, tags, kind) for kind in NUMPY}
    has[FLOAT64] = builder.or_(has[FLOAT64], builder.and_(has[INT64], has[UINT64]))
    narrowest, *wider = (kind for kind in NUMPY if kind in kinds)
    result = array = new(emitter, narrowest, shape)
    for kind in wider:
        result = emitter.select(has[kind], Value(ArrayType(kind, shape), array.ir), result)
    return result


def of_parts(emitter: Emitter, *given: Value) -> Value:
    """Makes an array of numbers, or of vectors and tuples."""
    if not given:
        raise Refusal("an array has at least one item")
    if given[0].type == ID:
        array = new_for_ids(emitter, (len(given),))
        for nth, id in enumerate(given):
            put(emitter, array, I64(nth), id)
        return array
    parts = [
        of_parts(emitter, *emitter.unpack(it))
        if isinstance(it.type, types.BaseTuple)
        else as_numpy(emitter, it)
        for it in given
    ]
    model = next((part for part in parts if is_meant_as_array(part.type)), parts[0])
    return cases(emitter, partial(stacked, emitter, parts), model)


def stacked(emitter: Emitter, parts: list[Value], model: Value) -> Value:
    """All `parts` must have the shape of the `model`."""

    def alike(part: Value) -> Value:
        if shape_of(part.type) != shape_of(model.type):
            raise shapes_differ(model, part)
        return expect_array(part, 1) if shape_of(part.type) else part

    parts = [cases(emitter, alike, part) for part in parts]
    if any(getattr(part.type, "item", None) == ID for part in parts):
        raise Refusal("arrays of ids cannot be stacked")
    tags = reduce(emitter.builder.or_, (tag_of(emitter, part) for part in parts))
    array = new_for(emitter, [part.type for part in parts], tags, (len(parts), *shape_of(model.type)))

    def fill(array: Value) -> Value:
        for nth, part in enumerate(parts):
            set_part(emitter, I128(nth), array, part)
        return array

    return cases(emitter, fill, array)


def of_numbers(emitter: Emitter, count: int, item_at: Callable[[Any], Value]) -> Value:
    """Makes a vector, and reads the numbers once before that to find its dtype."""
    builder, tags = emitter.builder, cgutils.alloca_once_value(emitter.builder, I64(0))
    with each(emitter, count) as nth:
        item = as_numpy(emitter, item_at(nth))
        builder.store(builder.or_(builder.load(tags), tag_of(emitter, item)), tags)

    def fill(array: Value) -> Value:
        with each(emitter, count) as nth:
            put(emitter, array, nth, item_at(nth))
        return array

    return cases(emitter, fill, new_for(emitter, [item.type] * min(count, 2), builder.load(tags), (count,)))


def full(shape: Shape, emitter: Emitter, item: Value, /) -> Value:
    def of_kind(number: Value) -> Value:
        return build(emitter, shape, lambda _: scalars.expect_number(number))

    if item.type == ID:
        return assign(emitter, new_for_ids(emitter, shape), item)
    return cases(emitter, of_kind, as_numpy(emitter, item))


def identity(shape: Shape, emitter: Emitter) -> Value:
    if len(shape) != 1:
        raise Refusal("an identity matrix has one size")
    builder, step = emitter.builder, I64(shape[0] + 1)

    def item_at(nth: Any) -> Value:
        return Value(FLOAT64, builder.uitofp(cgutils.is_null(builder, builder.urem(nth, step)), F64))

    return build(emitter, shape * 2, item_at)


def filled_with(number: float) -> Operation:
    return lambda shape, emitter: full(shape, emitter, emitter.constant(number))


def function_of_one(name: str) -> Operation:
    return lambda emitter, value, /: universal(name, emitter, value)


def function_of_two(name: str) -> Operation:
    return lambda emitter, one, other, /: universal(name, emitter, one, other)


def of_two_arrays(operation: Operation) -> Operation:
    """A number in place of either has the dtype that it has by itself."""
    return lambda emitter, one, other, /: of_two(operation)(
        emitter, *(as_numpy(emitter, sometimes_array(it)) for it in (one, other))
    )


WITH_SHAPES: dict[Any, Operation] = {
    numpy.zeros: filled_with(0.0),
    numpy.ones: filled_with(1.0),
    numpy.full: full,
    numpy.eye: identity,
    numpy.identity: identity,
}
"""Their first argument is a shape, which must be known when compiling."""
REDUCTIONS: dict[str, Operation] = {
    "max": partial(fold_items, "maximum", lambda _, item: item),
    "mean": of_one(mean),
    "min": partial(fold_items, "minimum", lambda _, item: item),
    "sum": total,
}
METHODS: dict[str, Operation] = {**REDUCTIONS, "copy": of_one(copy), "dot": of_two_arrays(dot)}
FUNCTIONS: dict[Any, Operation] = {
    **{getattr(numpy, name): operation for name, operation in REDUCTIONS.items()},
    **{getattr(numpy, name): function_of_one(name) for name in ("abs", "exp", "log", "sqrt", "tanh")},
    **{getattr(numpy, name): function_of_two(name) for name in ("maximum", "minimum")},
    abs: partial(unary, "abs"),
    numpy.copy: as_new_array,
    numpy.dot: of_two_arrays(dot),
    numpy.linalg.norm: norm,
    numpy.linalg.solve: of_two(solve),
    numpy.outer: of_two_arrays(outer),
}
