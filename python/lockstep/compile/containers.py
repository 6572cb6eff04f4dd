"""Operations on what holds other data: vertices, records, tuples, ranges, messages, edges and the rest.

A `set` that is a `Handle` is a parameter's. `arrays` and `collections` have the others' own operations.
"""

import inspect
from collections import namedtuple
from functools import cache, partial, reduce
from types import FunctionType
from typing import Any

from numba.core import cgutils, types

from .. import layout
from ..vertex import Master, Vertex
from . import arithmetic, arrays, collections, prelude
from .arithmetic import as_int
from .arrays import is_array
from .collections import WITH_VALUES, is_collection
from .comparisons import compare, same_item
from .emitter import Emitter, LastingRefusal, Operation, Refusal, Value
from .host import EdgeList
from .ids import number_of_id
from .kinds import (
    BOOL,
    I1,
    I64,
    I128,
    INT,
    NUMPY_BOOL,
    RANGE,
    Handle,
    Numeric,
    OneOf,
    Record,
    describe,
    may_be_numpy,
)
from .records import decode, pointer, read
from .unions import cases, plain

PROTOCOLS = {"vertex": Vertex, "master": Master}


def is_a(value: Value, handle: str) -> bool:
    return isinstance(value.type, Handle) and value.type.name == handle


def member_of(owner: Value, name: str) -> Any:
    """A vertex's or a master's property or method, if it has one of that name."""
    protocol = isinstance(owner.type, Handle) and PROTOCOLS.get(owner.type.name)
    return vars(protocol).get(name) if protocol and not name.startswith("_") else None


def items_of(emitter: Emitter, value: Value) -> list[Value]:
    if value.type == RANGE:
        raise Refusal("a range can only be looped over")
    return emitter.unpack(emitter.present(value))


def get_attribute(name: str, emitter: Emitter, owner: Value) -> Value:
    owner = emitter.present(owner)
    if member_of(owner, name) or (is_a(owner, "vertex") and name == "value"):
        attribute: Value = owner.type.meaning.attribute(emitter, owner.ir, name)
        return attribute
    if is_array(owner) and name in ("shape", "size"):
        return cases(
            emitter, lambda it: emitter.constant(getattr(arrays.sometimes_array(it).type, name)), owner
        )
    if name not in getattr(owner.type, "fields", ()):
        raise Refusal(f"{describe(owner.type)} has no attribute {name} in a compiled program")
    return emitter.unpack(owner)[int(owner.type.fields.index(name))]


def get_own_value(emitter: Emitter, owner: Value) -> Value:
    """Gives the `value` in `owner.value[0] = 1`."""
    if not is_a(owner := emitter.present(owner), "vertex"):
        return get_attribute("value", emitter, owner)
    value: Value = owner.type.meaning.own_value(emitter, owner.ir)
    return value


def lasting(emitter: Emitter, value: Value) -> Value:
    """Makes a list of edges fit to be read more than once."""
    if isinstance(edges := getattr(value.type, "meaning", None), EdgeList):
        return edges.lasting(emitter, value)
    return value


def set_attribute(name: str, emitter: Emitter, owner: Value, value: Value) -> Value:
    if not is_a(owner, "vertex") or name != "value":
        raise Refusal("only a vertex's value can be assigned to; to change a record, use its _replace")
    owner.type.meaning.set_value(emitter, owner.ir, value)
    return emitter.constant(None)


def call_method(name: str, emitter: Emitter, owner: Value, *arguments: Value, **keywords: Value) -> Value:
    owner = emitter.present(owner)
    if name == "_replace" and not arguments and isinstance(owner.type, Record):
        fields = dict(zip(owner.type.fields, emitter.unpack(owner), strict=True))
        if unknown := keywords.keys() - fields.keys():
            raise Refusal(f"{describe(owner.type)} has no field {min(unknown)}")
        return emitter.pack((fields | keywords).values(), owner.type.instance_class)
    if is_collection(owner, "list") and name in prelude.LIST_METHODS:
        written: Operation = emitter.context.operation_for(prelude.LIST_METHODS[name])
        return written(emitter, owner, *arguments, **keywords)
    methods = collections.METHODS.get(owner.type.name, {}) if is_collection(owner) else {}
    if isinstance(owner.type, Numeric) and may_be_numpy(owner.type):
        methods, owner = arrays.METHODS, cases(emitter, partial(expect_numpy, name), owner)
    if name in methods:
        return with_checked_arguments(name, methods[name])(emitter, owner, *arguments, **keywords)
    if not inspect.isfunction(method := member_of(owner, name)):
        raise Refusal(f"{describe(owner.type)} has no method {name} in a compiled program")
    bound = bind(name, method, emitter, (owner, *arguments), keywords)
    return getattr(owner.type.meaning, name)(emitter, owner.ir, *bound[1:]) or emitter.constant(None)


def expect_numpy(method: str, owner: Value) -> Value:
    if not (is_array(owner) if method == "dot" else may_be_numpy(owner.type)):
        raise Refusal(f"{describe(owner.type)} has no method {method}")
    return owner


def with_checked_arguments(name: str, operation: Operation) -> Operation:
    def call(emitter: Emitter, *arguments: Value, **keywords: Value) -> Value:
        try:
            inspect.signature(operation).bind(emitter, *arguments, **keywords)
        except TypeError:
            raise Refusal(f"{name} cannot take these arguments in a compiled program") from None
        return operation(emitter, *arguments, **keywords)

    return call


def bind(name: str, function: Any, emitter: Emitter, arguments: Any, keywords: Any) -> list[Value]:
    """A call's arguments in the order of the function's parameters, with defaults for those left out."""
    try:
        bound = signature_of(function).bind(*arguments, **keywords)
    except TypeError as error:
        raise Refusal(f"{name}: {error}") from None
    bound.apply_defaults()
    return [
        given if isinstance(given, Value) else emitter.constant(given) for given in bound.arguments.values()
    ]


def signature_of(function: Any) -> inspect.Signature:
    """That of the code which runs. `inspect` would give what a decorator claims, or what it has wrapped."""
    if not inspect.isfunction(function):
        return inspect.signature(function)
    bare = FunctionType(function.__code__, {}, None, function.__defaults__, function.__closure__)
    bare.__kwdefaults__ = function.__kwdefaults__
    return inspect.signature(bare)


def expect_length(count: int, emitter: Emitter, value: Value) -> Value:
    if len(items := items_of(emitter, value)) != count:
        raise Refusal(f"{len(items)} values cannot be unpacked into {count}")
    return emitter.pack(items)


def truth(emitter: Emitter, value: Value) -> Value:
    return arithmetic.truth(emitter, length(emitter, value) if is_collection(value) else value)


def unary(symbol: str, emitter: Emitter, operand: Value) -> Value:
    if symbol == "not":
        return arithmetic.unary(symbol, emitter, truth(emitter, operand))
    return arrays.unary(symbol, emitter, operand)


def length(emitter: Emitter, sequence: Value) -> Value:
    if is_array(sequence := emitter.present(sequence)):
        return cases(emitter, lambda it: emitter.constant(arrays.expect_array(it).type.shape[0]), sequence)
    if is_collection(sequence):
        return collections.length(emitter, sequence)
    if is_a(sequence, "edges"):
        degree: Value = sequence.type.meaning.length(emitter, sequence.ir)
        return degree
    if is_a(sequence, "set"):
        return decode(emitter, layout.INT, read(emitter, sequence.ir, 1))
    if is_a(sequence, "messages"):
        raise Refusal("messages are a stream without a length; count them with sum(1 for _ in messages)")
    return emitter.constant(len(items_of(emitter, sequence)))


def get_fixed_item(index: int, emitter: Emitter, sequence: Value) -> Value:
    """With an index that is known when compiling, a tuple's items may differ in type."""
    if is_a(sequence := emitter.present(sequence), "edges") or is_array(sequence) or is_collection(sequence):
        return get_item(emitter, sequence, emitter.constant(index))
    if not -len(items := items_of(emitter, sequence)) <= index < len(items):
        raise Refusal(f"{describe(sequence.type)} has no item {index}")
    return items[index]


def get_item(emitter: Emitter, sequence: Value, index: Value) -> Value:
    if is_collection(sequence := emitter.present(sequence), *WITH_VALUES):
        return collections.look_up(emitter, sequence, index)
    if isinstance(sequence.type, OneOf):
        return cases(emitter, lambda it: get_item(emitter, it, index), sequence)
    sequence, nth = place_in(emitter, sequence, index)
    return nth_item(emitter, sequence, nth)[1]


def set_item(emitter: Emitter, item: Value, sequence: Value, index: Value) -> Value:
    if is_collection(sequence := emitter.present(sequence), *WITH_VALUES):
        return collections.insert(emitter, sequence, index, item)
    if isinstance(sequence.type, OneOf):
        return cases(emitter, lambda it: set_item(emitter, item, it, index), sequence)
    if not is_array(sequence) and not is_collection(sequence, "list"):
        raise Refusal(f"an item of {describe(sequence.type)} cannot be assigned to")
    sequence, nth = place_in(emitter, sequence, index)
    if is_array(sequence):
        return arrays.set_part(emitter, nth, arrays.writable(emitter, sequence), item)
    collections.replace(emitter, sequence, nth, item)
    return emitter.constant(None)


def refuse_copy(emitter: Emitter, owner: Value) -> Value:
    if is_a(owner, "vertex") or is_a(owner, "master"):
        raise LastingRefusal(
            f"the {owner.type} gives a copy of this, so the change would be lost; only a value can be changed"
        )
    return emitter.constant(None)


def place_in(emitter: Emitter, sequence: Value, index: Value) -> tuple[Value, Any]:
    """Gives a position that is in range, and what it is in. That is a row, for a matrix and two indices."""
    if is_array(sequence) and isinstance(index.type, types.BaseTuple):
        row, index = emitter.unpack(expect_length(2, emitter, index))
        sequence = get_item(emitter, arrays.expect_array(sequence, 2), row)
    if is_array(sequence):
        index = cases(emitter, refuse_mask, index)
    is_unordered = is_a(sequence, "set") or is_collection(sequence) and not is_collection(sequence, "list")
    if is_unordered or is_a(sequence, "messages") or sequence.type == RANGE:
        raise Refusal(f"{describe(sequence.type)} cannot be indexed")
    builder, nth, count = emitter.builder, as_int(emitter, index), length(emitter, sequence).ir
    nth = builder.select(builder.icmp_signed("<", nth, I128(0)), builder.add(nth, count), nth)
    emitter.fail_if(builder.icmp_unsigned(">=", nth, count), "IndexError: index out of range")
    return sequence, nth


def refuse_mask(index: Value) -> Value:
    if index.type in (BOOL, NUMPY_BOOL):
        raise Refusal("NumPy takes a bool in brackets for a mask; use int() on it to make it a position")
    return index


def nth_item(emitter: Emitter, iterable: Value, nth: Any) -> tuple[Any, Value]:
    """Whether there is such an item, and if so the item. Messages are asked for in order."""
    builder, iterable = emitter.builder, emitter.present(iterable)
    if is_a(iterable, "messages"):
        message: tuple[Any, Value] = iterable.type.meaning.next_message(emitter, iterable.ir, nth)
        return message
    if iterable.type == RANGE:
        start, stop, step = cgutils.unpack_tuple(builder, iterable.ir)
        number = builder.add(start, builder.mul(nth, step))
        below, above = builder.icmp_signed("<", number, stop), builder.icmp_signed(">", number, stop)
        return builder.select(builder.icmp_signed(">", step, I128(0)), below, above), Value(INT, number)
    exists = builder.icmp_unsigned("<", nth, length(emitter, iterable).ir)
    if is_a(iterable, "edges"):
        return exists, iterable.type.meaning.edge(emitter, iterable.ir, nth, exists)
    if is_array(iterable):
        return exists, arrays.part_at(emitter, iterable, builder.select(exists, nth, I128(0)))
    if is_collection(iterable):
        return exists, collections.item_at(emitter, iterable, nth, exists)
    if is_a(iterable, "set"):
        return exists, member(emitter, iterable, builder.select(exists, nth, I128(0)))
    item, *others = items_of(emitter, iterable) or [emitter.constant(0)]
    for position, other in enumerate(others, 1):
        item = emitter.select(builder.icmp_signed("==", nth, I128(position)), other, item)
    return exists, item


@cache
def zip_of(count: int, is_strict: bool) -> Any:
    """Gives the class of a record that stands for `zip`, whose fields are what it loops over."""
    fields = namedtuple("fields", [f"items{nth}" for nth in range(count)])  # type: ignore[misc]
    return type("strict_zip" if is_strict else "zip", (fields,), {"zips_strictly": is_strict})


def zipped(is_strict: bool, emitter: Emitter, *iterables: Value) -> Value:
    return emitter.pack(map(emitter.present, iterables), zip_of(len(iterables), is_strict))


def enumerated(emitter: Emitter, iterable: Value, start: Value | None = None) -> Value:
    first = Value(INT, as_int(emitter, start or emitter.constant(0)))
    numbers = emitter.context.operation_for(range)(emitter, first, Value(INT, I128(2**124)))
    return zipped(False, emitter, numbers, iterable)


def next_of_all(emitter: Emitter, zip: Value, position: Value) -> tuple[Any, Value]:
    builder = emitter.builder
    turns = [emitter.unpack(next_item(emitter, it, position)) for it in emitter.unpack(zip)]
    all_exist, any_exists = (reduce(it, (turn[0].ir for turn in turns)) for it in (builder.and_, builder.or_))
    if zip.type.instance_class.zips_strictly:
        emitter.fail_if(
            builder.xor(all_exist, any_exists), "ValueError: zip() has arguments of unequal length"
        )
    return all_exist, emitter.pack(turn[1] for turn in turns)


def next_item(emitter: Emitter, iterable: Value, position: Value) -> Value:
    """A turn of a `for` loop: whether it goes on, the item, and the position for the next turn."""
    if isinstance((iterable := emitter.present(iterable)).type, OneOf):
        return cases(emitter, lambda it: next_item(emitter, it, position), iterable)
    if hasattr(getattr(iterable.type, "instance_class", None), "zips_strictly"):
        exists, item = next_of_all(emitter, iterable, position)
    else:
        exists, item = nth_item(emitter, iterable, position.ir)
    return emitter.pack([Value(BOOL, exists), item, Value(INT, emitter.builder.add(position.ir, I128(1)))])


def member(emitter: Emitter, ids: Value, nth: Any) -> Value:
    """A set is a pointer to ids in rising order, and their count, which is never 0."""
    address = emitter.builder.gep(pointer(emitter, ids.ir, 0), [emitter.builder.trunc(nth, I64)])
    return decode(emitter, layout.ID, emitter.builder.load(address))


def contains(emitter: Emitter, wanted: Value, container: Value) -> Value:
    builder = emitter.builder
    if is_collection(container := emitter.present(container)):
        return collections.contains(emitter, container, wanted)
    if isinstance(container.type, OneOf):
        return cases(emitter, partial(contains, emitter, wanted), container)
    if is_array(container):
        is_found = cgutils.alloca_once_value(builder, I1(False))
        with arrays.each(emitter, container.type.size) as nth:
            is_equal = compare("==", emitter, wanted, arrays.item_of(emitter, container, nth))
            builder.store(builder.or_(builder.load(is_found), is_equal), is_found)
        return Value(BOOL, builder.load(is_found))
    if not is_a(container, "set"):
        is_found = cgutils.alloca_once_value(builder, I1(False))
        for item in items_of(emitter, container):
            with builder.if_then(builder.not_(builder.load(is_found))):
                builder.store(same_item(emitter, wanted, item), is_found)
        return Value(BOOL, builder.load(is_found))
    wanted = number_of_id(emitter, wanted)
    if may_be_numpy(wanted.type):
        wanted = cases(emitter, lambda it: Value(INT, as_int(emitter, plain(emitter, it))), wanted)
    # A binary search for the last id that is not above the one wanted, a bit of its position at a time.
    number, count = as_int(emitter, wanted), length(emitter, container).ir
    bits = builder.sub(I128(128), builder.ctlz(count, I1(False)))
    position = cgutils.alloca_once_value(builder, I128(0))
    with cgutils.for_range(builder, bits) as loop:
        bit = builder.shl(I128(1), builder.sub(builder.sub(bits, I128(1)), loop.index))
        trial = builder.or_(builder.load(position), bit)
        exists, found = nth_item(emitter, container, trial)
        with builder.if_then(builder.and_(exists, builder.icmp_signed("<=", found.ir, number))):
            builder.store(trial, position)
    return Value(
        BOOL, builder.icmp_signed("==", member(emitter, container, builder.load(position)).ir, number)
    )
