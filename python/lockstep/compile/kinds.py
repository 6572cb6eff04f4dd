"""The types of compiled code.

Python's numbers, NumPy's scalars and arrays each have types of their own, since the same operator means
something else for each. Where several meet in a variable it has a `OneOf`, which is a tagged union, so a
value never passes for another kind than the one that it has in Python.
"""

import math
from collections.abc import Callable
from enum import Flag, auto
from functools import reduce
from operator import or_
from typing import Any

from llvmlite import ir
from numba.core import types
from numba.core.typeconv import Conversion
from numba.extending import models, register_model

I1, I8, I32, I64, I128 = map(ir.IntType, (1, 8, 32, 64, 128))
F64 = ir.DoubleType()
TEXT, WORDS = I8.as_pointer(), I64.as_pointer()
REFERENCE = ir.LiteralStructType([WORDS, WORDS])
"""A block whose references are counted, or null for a constant, and the words of it that are meant."""

Shape = tuple[int, ...]


class Numeric(types.Type):
    """Numbers and arrays. None is numba's own, which would turn an int into a float wherever they meet."""

    def unify(self, _context: Any, other: types.Type) -> types.Type | None:
        return union_of(self, types.unliteral(other))

    def can_convert_from(self, context: Any, other: types.Type) -> Conversion | None:
        return Conversion.safe if self.unify(context, other) == self else None


class Scalar(Numeric):
    """A number, or one of NumPy's bools."""


FLOAT, BOOL, NONE = Scalar("float"), types.boolean, types.none
INT = Scalar("int")
"""Python's `int`, in 128 bits: ids and negative numbers both fit, which no type of numba's allows."""
NUMBER = Scalar("int or float")
"""The union that Python's arithmetic works on: whether it is an int, that int, and the nearest float."""
NUMPY = tuple(Scalar(f"numpy.{name}") for name in ("bool", "int64", "uint64", "float64"))
NUMPY_BOOL, INT64, UINT64, FLOAT64 = NUMPY
AS_PLAIN = {BOOL: BOOL, INT: INT, FLOAT: FLOAT, NUMPY_BOOL: BOOL, INT64: INT, UINT64: INT, FLOAT64: FLOAT}
"""For each kind of number, the one of Python's that has the same values and is kept in the same way."""
KEPT_AS = {BOOL: I1, INT: I128, FLOAT: F64, NUMBER: ir.LiteralStructType([I1, I128, F64])}


class OpaqueId(types.Type):
    """A `VertexId` that is kept as an int is, but is no number. See `ids`."""


ID = OpaqueId("VertexId")


class Origin(Flag):
    """Where an array may come from, which decides what a write to it means."""

    CALL = auto()
    CONSTANT = auto()
    EDGE_PROPERTIES = auto()
    VALUE = auto()
    OUTSIDE_A_SUM = auto()
    """It is seen from within `sum([... for ...])`, and was there before."""


class ArrayType(Numeric):
    def __init__(self, item: Any, shape: Shape, origin: Origin = Origin.CALL) -> None:
        super().__init__(f"Array[{', '.join([item.name.removeprefix('numpy.'), *map(str, shape)])}]")
        self.item, self.shape, self.origin = item, shape, origin
        self.size = math.prod(shape)

    @property
    def key(self) -> tuple[str, Origin]:
        return self.name, self.origin


class OneOf(Numeric):
    """Any of some kinds of number and of array."""

    WHOLE, REAL, TAG, ARRAY = range(4)
    """Its fields. Those that its present kind does not use are zero."""

    def __init__(self, members: list[Any]) -> None:
        super().__init__(" or ".join(map(str, members)))
        self.members = tuple(members)
        self.kept_as = ir.LiteralStructType([I128, F64, I64, *([REFERENCE] if may_be_array(self) else [])])

    @property
    def key(self) -> tuple[Any, ...]:
        return self.members

    @classmethod
    def field_for(cls, kind: Any) -> int:
        return (
            cls.ARRAY if isinstance(kind, ArrayType) else cls.REAL if AS_PLAIN[kind] == FLOAT else cls.WHOLE
        )


ARRAY_TAG = 128
AXIS_BITS = 16


def tag_for(*kinds: Any) -> int:
    """Each kind of number has a bit of the tag. An array has its items' bit, `ARRAY_TAG` and its shape."""

    def tag(kind: Any) -> int:
        if not isinstance(kind, ArrayType):
            return 1 << list(AS_PLAIN).index(kind)
        shape = sum(length << AXIS_BITS * nth for nth, length in enumerate(kind.shape, 1))
        return shape | ARRAY_TAG | tag(kind.item)

    return reduce(or_, map(tag, kinds), 0)


def members_of(of: Any) -> tuple[Any, ...]:
    """The kinds that a value of this type can have, unless it is None."""
    if isinstance(of, types.Optional):
        return members_of(of.type)
    return of.members if isinstance(of, OneOf) else (INT, FLOAT) if of == NUMBER else (of,)


def union_of(*all: Any) -> Any:
    """The type that holds the values of all these, or None if there is none."""
    members = {member for of in all for member in members_of(of)}
    arrays = {it for it in members if isinstance(it, ArrayType)}
    if any(of != BOOL and not isinstance(of, Numeric) for of in all):
        return None
    origin = reduce(or_, (it.origin for it in arrays), Origin(0))
    members = members - arrays | {ArrayType(it.item, it.shape, origin) for it in arrays}
    if len(members) == 1:
        return members.pop()
    if any(it.item == ID for it in arrays):
        return None
    return NUMBER if members == {INT, FLOAT} else OneOf(sorted(members, key=tag_for))


def shape_of(of: Any) -> Shape:
    """The shape of a single kind. It is empty for a number, and for the array that NumPy makes of one."""
    return of.shape if isinstance(of, ArrayType) else ()


def may_be_array(of: Any) -> bool:
    return any(isinstance(it, ArrayType) for it in members_of(of))


def is_meant_as_array(of: Any) -> bool:
    """Whether it is an array, or else Python's number in place of one, as the `sum` of no arrays is.

    A `dot` of such a sum is the reverse: NumPy's scalar, which is an array only if the sum was a number.
    """
    return may_be_array(of) and not {*members_of(of)} & {*NUMPY}


def may_be_numpy(of: Any) -> bool:
    """Whether a value of this type may be one of NumPy's scalars or arrays, or a tuple with one."""
    return any(
        any(map(may_be_numpy, it)) if isinstance(it, types.BaseTuple) else it in NUMPY or may_be_array(it)
        for it in members_of(of)
    )


class Record(types.NamedTuple):
    """Unlike numba's own, it is one type whether a float field was given `0` or `0.5`."""

    def unify(self, context: Any, other: types.Type) -> types.Type | None:
        if not isinstance(other, Record) or other.instance_class is not self.instance_class:
            return None
        fields = [context.unify_pairs(mine, theirs) for mine, theirs in zip(self, other, strict=True)]
        return None if None in fields else Record(fields, self.instance_class)

    def can_convert_to(self, context: Any, other: types.Type) -> Conversion | None:
        return Conversion.safe if self.unify(context, other) == other else None


def with_origin(of: Any, origin: Origin) -> Any:
    """The type whose arrays may also have this origin. Its values are kept in the same way."""
    if isinstance(of, types.Optional):
        return types.Optional(with_origin(of.type, origin))
    if isinstance(of, types.BaseTuple):
        return tuple_of([with_origin(field, origin) for field in of], getattr(of, "instance_class", None))
    if isinstance(of, OneOf):
        return union_of(*(with_origin(member, origin) for member in of.members))
    return ArrayType(of.item, of.shape, of.origin | origin) if isinstance(of, ArrayType) else of


def tuple_of(fields: list[Any], record: type | None) -> Any:
    return Record(fields, record) if record else types.BaseTuple.from_types(fields)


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


class CountedHandle(Handle):
    """A handle whose words are in a counted block, as an array's are."""


RANGE, BOUNDS = Range("range"), ir.ArrayType(I128, 3)


def _keep(kind: type, kept_as: Callable[[Any], ir.Type]) -> None:
    register_model(kind)(lambda manager, of: models.PrimitiveModel(manager, of, kept_as(of)))


_keep(Scalar, lambda of: KEPT_AS[AS_PLAIN.get(of, of)])
_keep(OpaqueId, lambda _: I128)
_keep(ArrayType, lambda _: REFERENCE)
_keep(OneOf, lambda of: of.kept_as)
_keep(Range, lambda _: BOUNDS)
_keep(Handle, lambda _: WORDS)
_keep(CountedHandle, lambda _: REFERENCE)
register_model(Record)(models.TupleModel)


def describe(of: types.Type) -> str:
    if isinstance(of, Record):
        return str(of.instance_class.__name__)
    if isinstance(of, types.BaseTuple):
        return f"tuple[{', '.join(map(describe, of))}]"
    return {NONE: "None"}.get(of, str(of))
