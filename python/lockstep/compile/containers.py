"""Operations on what holds other data: vertices, records, tuples, ranges, messages, edges and sets."""

import inspect
from types import FunctionType
from typing import Any

from numba.core import cgutils

from .. import layout
from ..vertex import Master, Vertex
from .arithmetic import as_int, same_item
from .emitter import BOOL, I1, I64, I128, INT, RANGE, Emitter, Handle, Record, Refusal, Value, describe
from .host import decode, pointer, read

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
    if name not in getattr(owner.type, "fields", ()):
        raise Refusal(f"{describe(owner.type)} has no attribute {name} in a compiled program")
    return emitter.unpack(owner)[int(owner.type.fields.index(name))]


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
    if not inspect.isfunction(method := member_of(owner, name)):
        raise Refusal(f"{describe(owner.type)} has no method {name} in a compiled program")
    bound = bind(name, method, emitter, (owner, *arguments), keywords)
    return getattr(owner.type.meaning, name)(emitter, owner.ir, *bound[1:]) or emitter.constant(None)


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


def length(emitter: Emitter, sequence: Value) -> Value:
    if is_a(sequence, "edges"):
        degree: Value = sequence.type.meaning.attribute(emitter, sequence.ir, "out_degree")
        return degree
    if is_a(sequence, "set"):
        return decode(emitter, layout.INT, read(emitter, sequence.ir, 1))
    if is_a(sequence, "messages"):
        raise Refusal("messages are a stream without a length; count them with sum(1 for _ in messages)")
    return emitter.constant(len(items_of(emitter, sequence)))


def get_fixed_item(index: int, emitter: Emitter, sequence: Value) -> Value:
    """With an index that is known when compiling, a tuple's items may differ in type."""
    if is_a(sequence, "edges"):
        return get_item(emitter, sequence, emitter.constant(index))
    if not -len(items := items_of(emitter, sequence)) <= index < len(items):
        raise Refusal(f"{describe(sequence.type)} has no item {index}")
    return items[index]


def get_item(emitter: Emitter, sequence: Value, index: Value) -> Value:
    if is_a(sequence, "set") or is_a(sequence, "messages") or sequence.type == RANGE:
        raise Refusal(f"{describe(sequence.type)} cannot be indexed")
    builder, nth = emitter.builder, as_int(emitter, index)
    nth = builder.select(
        builder.icmp_signed("<", nth, I128(0)), builder.add(nth, length(emitter, sequence).ir), nth
    )
    exists, item = nth_item(emitter, sequence, nth)
    emitter.fail_if(builder.not_(exists), "IndexError: index out of range")
    return item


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
    if is_a(iterable, "set"):
        return exists, member(emitter, iterable, builder.select(exists, nth, I128(0)))
    item, *others = items_of(emitter, iterable) or [emitter.constant(0)]
    for position, other in enumerate(others, 1):
        item = emitter.select(builder.icmp_signed("==", nth, I128(position)), other, item)
    return exists, item


def next_item(emitter: Emitter, iterable: Value, position: Value) -> Value:
    """A turn of a `for` loop: whether it goes on, the item, and the position for the next turn."""
    exists, item = nth_item(emitter, iterable, position.ir)
    return emitter.pack([Value(BOOL, exists), item, Value(INT, emitter.builder.add(position.ir, I128(1)))])


def member(emitter: Emitter, ids: Value, nth: Any) -> Value:
    """A set is a pointer to ids in rising order, and their count, which is never 0."""
    address = emitter.builder.gep(pointer(emitter, ids.ir, 0), [emitter.builder.trunc(nth, I64)])
    return decode(emitter, layout.ID, emitter.builder.load(address))


def contains(emitter: Emitter, wanted: Value, container: Value) -> Value:
    builder = emitter.builder
    if not is_a(container, "set"):
        is_found = cgutils.alloca_once_value(builder, I1(False))
        for item in items_of(emitter, container):
            with builder.if_then(builder.not_(builder.load(is_found))):
                builder.store(same_item(emitter, wanted, item), is_found)
        return Value(BOOL, builder.load(is_found))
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
