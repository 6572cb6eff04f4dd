"""Turns the words that the executor keeps into the data of compiled code, and back."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

from numba.core import cgutils, types

from .. import layout
from ..layout import ArrayOf, Layout, ListOf, Word
from ..source import DEFINED_AGAIN
from . import arrays, collections, memory
from .arithmetic import as_float
from .comparisons import compare
from .emitter import Emitter, Operation, Refusal, Value
from .ids import array_of_ids, id_from_word, ids_are_signed, number_of_id, type_of_ids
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
    UINT64,
    WORDS,
    ArrayType,
    CountedHandle,
    OneOf,
    Origin,
    describe,
    may_be_numpy,
    shape_of,
)
from .unions import cases, plain

WOULD_ROUND = 'ValueError: a compiled list of floats would round this integer; pass compile="never"'


def word_at(emitter: Emitter, words: Any, nth: int) -> Any:
    return emitter.builder.gep(words, [I64(int(nth))])


def decode(emitter: Emitter, word: Word, bits: Any) -> Value:
    builder = emitter.builder
    if word is layout.FLOAT:
        return Value(FLOAT, builder.bitcast(bits, F64))
    if word is layout.BOOL:
        return Value(BOOL, builder.icmp_unsigned("!=", bits, I64(0)))
    return id_from_word(emitter, bits) if word is layout.ID else Value(INT, builder.sext(bits, I128))


def encode(emitter: Emitter, word: Word, value: Value) -> Any:
    def whole(it: Value) -> Value:
        if AS_PLAIN.get(it.type) not in ((BOOL,) if word is layout.BOOL else (BOOL, INT)):
            raise Refusal(f"expected {word.name}, found {describe(it.type)}")
        return emitter.cast(plain(emitter, it), INT)

    builder, value = emitter.builder, emitter.present(value)
    if word is layout.ID:
        value = number_of_id(emitter, value)
    if word is layout.FLOAT:
        return builder.bitcast(as_float(emitter, value), I64)
    number = (cases(emitter, whole, value) if may_be_numpy(value.type) else whole(plain(emitter, value))).ir
    ranges = {word: cgutils.true_bit}
    if word is layout.ID:
        signed = ids_are_signed(emitter)
        ranges = {layout.SIGNED_ID: signed, layout.UNSIGNED_ID: builder.not_(signed)}
    for kept, applies in ranges.items():
        beyond = builder.icmp_unsigned(">=", builder.sub(number, I128(int(kept.least))), I128(2**64))
        emitter.fail_if(builder.and_(applies, beyond), f"OverflowError: this number {kept.out_of_range}")
    return builder.trunc(number, I64)


def load(emitter: Emitter, of: Layout, words: Any, origin: Origin = Origin.CALL) -> Value:
    """Its arrays and its list are copies."""
    reference = cgutils.make_anonymous_struct(emitter.builder, [WORDS(None), words])
    if of.has_arrays:
        reference = arrays.new(emitter, UINT64, (of.size,)).ir
        memory.copy_words(emitter, memory.words_of(emitter, reference), words, I64(of.size))
    return view(emitter, of, reference, origin, load_list(emitter, of, words) if of.last_list else None)


def view(emitter: Emitter, of: Layout, reference: Any, origin: Origin, last_list: Any = None) -> Value:
    """Its arrays share the words."""

    def field(kind: Word | ArrayOf | ListOf, offset: int) -> Any:
        if isinstance(kind, Word):
            return decode(emitter, kind, read(emitter, memory.words_of(emitter, reference), offset))
        if isinstance(kind, ListOf):
            return last_list
        return array_at(emitter, kind, memory.part_of(emitter, reference, I64(offset)), origin)

    fields = [field(kind, offset) for kind, offset in zip(of.kinds, of.offsets, strict=True)]
    return emitter.pack(fields, of.record) if of.record else fields[0]


def array_at(emitter: Emitter, kind: ArrayOf, reference: Any, origin: Origin) -> Value:
    """An array of ids is unsigned unless the graph has a negative id."""
    array = Value(ArrayType(FLOAT64 if kind.item is layout.FLOAT else INT64, kind.shape, origin), reference)
    if kind.item is not layout.ID:
        return array
    if emitter.context.has_opaque_ids:
        return Value(array_of_ids(emitter, kind.shape, origin), reference)
    unsigned = Value(ArrayType(UINT64, kind.shape, origin), reference)
    return emitter.select(ids_are_signed(emitter), array, unsigned)


def list_type(emitter: Emitter, of: Layout) -> Any:
    """The lists of one annotation count as made in one place."""
    word = of.kinds[-1].item
    made = collections.Collection("list", (f"{of.names} of {word.name}", 0, 0, 0), emitter.context)
    made.note(0, {layout.FLOAT: FLOAT, layout.ID: type_of_ids(emitter)}.get(word, INT))
    return made


def load_list(emitter: Emitter, of: Layout, words: Any) -> Value:
    builder, items = emitter.builder, word_at(emitter, words, of.size)
    return collections.filled(
        emitter,
        list_type(emitter, of),
        read(emitter, words, of.size - 1),
        lambda nth: decode(emitter, of.kinds[-1].item, builder.load(builder.gep(items, [nth]))),
    )


def fields_of(emitter: Emitter, of: Layout, value: Value) -> list[Value]:
    value = emitter.present(value)
    if of.record and getattr(value.type, "instance_class", None) is not of.record:
        expected, found = of.record.__name__, describe(value.type)
        raise Refusal(f"expected {expected}, found {found}{DEFINED_AGAIN * (found == expected)}")
    return emitter.unpack(value) if of.record else [value]


def size_of(emitter: Emitter, of: Layout, value: Value) -> Any:
    """Gives the number of words of a datum that has a list."""
    items = collections.expect("list", emitter, fields_of(emitter, of, value)[-1])
    return emitter.builder.add(
        emitter.builder.trunc(collections.length(emitter, items).ir, I64), I64(of.size)
    )


def stored(emitter: Emitter, of: Layout, value: Value) -> Any:
    """Gives the datum's words, which last until the operation ends."""
    if of.last_list:
        block = memory.counted(emitter, CountedHandle("words"), size_of(emitter, of, value))
        words = memory.words_of(emitter, block.ir)
    else:
        words = room_for(emitter, of)
    store(emitter, of, value, words)
    return words


def store(emitter: Emitter, of: Layout, value: Value, words: Any) -> None:
    for kind, offset, field in zip(of.kinds, of.offsets, fields_of(emitter, of, value), strict=True):
        if isinstance(kind, ListOf):
            store_list(emitter, kind, word_at(emitter, words, offset), field)
        else:
            store_field(emitter, kind, word_at(emitter, words, offset), field)


def store_list(emitter: Emitter, kind: ListOf, words: Any, value: Value) -> None:
    builder, items = emitter.builder, collections.expect("list", emitter, value)
    builder.store(count := builder.trunc(collections.length(emitter, items).ir, I64), words)
    if items.type.holds(0):
        with cgutils.for_range(builder, count) as loop:
            item = collections.item_at(emitter, items, loop.index, I1(True))
            bits = encode(emitter, kind.item, item)
            if kind.item is layout.FLOAT and item.type != FLOAT:
                stored = Value(FLOAT, builder.bitcast(bits, F64))
                is_number = builder.fcmp_ordered("ord", stored.ir, stored.ir)
                emitter.fail_if(builder.and_(is_number, compare("!=", emitter, item, stored)), WOULD_ROUND)
            builder.store(bits, builder.gep(word_at(emitter, words, 1), [loop.index]))


def store_field(emitter: Emitter, kind: Word | ArrayOf, words: Any, value: Value) -> Value:
    """In place of an array there may be a tuple, a list, or a number that stands for all its items."""
    builder, value = emitter.builder, emitter.present(value)
    if isinstance(kind, Word):
        builder.store(encode(emitter, kind, value), words)
    elif arrays.is_array(value) and isinstance(value.type, OneOf):
        cases(emitter, partial(store_field, emitter, kind, words), value)
    elif isinstance(value.type, types.BaseTuple) and len(value.type) == kind.shape[0]:
        inner = ArrayOf(kind.item, kind.shape[1:]) if kind.shape[1:] else kind.item
        for nth, part in enumerate(emitter.unpack(value)):
            if inner.shape and not isinstance(part.type, types.BaseTuple):
                part = cases(emitter, arrays.expect_array, part)
            store_field(emitter, inner, word_at(emitter, words, nth * math.prod(inner.shape)), part)
    else:
        item_at = items_for(emitter, kind, value)
        with arrays.each(emitter, math.prod(kind.shape)) as nth:
            builder.store(encode(emitter, kind.item, item_at(nth)), builder.gep(words, [nth]))
    return emitter.constant(None)


def items_for(emitter: Emitter, kind: ArrayOf, value: Value) -> Callable[[Any], Value]:
    if collections.is_collection(value, "list") and len(kind.shape) == 1:
        return collections.numbers_of(emitter, value, *kind.shape)
    if isinstance(value.type, types.BaseTuple) or shape_of(value.type) not in ((), kind.shape):
        raise Refusal(f"expected {kind.name}, found {describe(value.type)}")
    return partial(arrays.item_of, emitter, value)


def merge_items(emitter: Emitter, of: Layout, merge: Operation, into: Any, other: Any) -> None:
    builder = emitter.builder
    for kind, offset in zip(of.kinds, of.offsets, strict=True):
        with arrays.each(emitter, math.prod(kind.shape)) as nth:
            places = [builder.gep(word_at(emitter, words, offset), [nth]) for words in (into, other)]
            merged = merge(emitter, *(decode(emitter, kind.item, builder.load(place)) for place in places))
            builder.store(encode(emitter, kind.item, merged), places[0])


def room_for(emitter: Emitter, of: Layout) -> Any:
    """Gives zeros that last until the operation ends. Arrays could overflow the stack."""
    if of.has_arrays:
        room = memory.words_of(emitter, arrays.new(emitter, UINT64, (of.size,)).ir)
    else:
        room = memory.on_stack(emitter, of.size)
    cgutils.memset(emitter.builder, room, I64(8 * of.size), 0)
    return room


def read(emitter: Emitter, words: Any, nth: int) -> Any:
    return emitter.builder.load(word_at(emitter, words, nth))


def write(emitter: Emitter, words: Any, nth: int, number: int) -> None:
    emitter.builder.store(I64(number), word_at(emitter, words, nth))


def pointer(emitter: Emitter, words: Any, nth: int) -> Any:
    return emitter.builder.load(emitter.builder.bitcast(word_at(emitter, words, nth), WORDS.as_pointer()))


def point(emitter: Emitter, words: Any, nth: int, to: Any) -> None:
    emitter.builder.store(emitter.builder.ptrtoint(to, I64), word_at(emitter, words, nth))
