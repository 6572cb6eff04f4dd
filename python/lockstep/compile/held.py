"""A vertex's value that can be changed in place, because it has a list.

As in Python, every reading gives the same arrays and the same list, and an assignment shares what it is
given. So the call holds the fields from their first use, and writes them to the executor's words at its end.
"""

from enum import IntEnum
from functools import partial
from typing import Any

from numba.core import cgutils

from .. import layout
from ..layout import ArrayOf, Layout, ListOf, Word
from . import arrays, collections, memory, records, references
from .emitter import Emitter, Value
from .ids import ids_are_signed
from .kinds import FLOAT64, I1, I64, ID, INT64, REFERENCE, UINT64, ArrayType, Origin
from .records import point, pointer, read, word_at, write
from .unions import cases

Held = IntEnum("Held", "WORDS IS_HELD FIELDS", start=0)
"""Two words follow for each field: a number's bits, an array's reference, or a list's header."""


class HeldValue:
    def __init__(self, emitter: Emitter, of: Layout, state: Any) -> None:
        self.emitter, self.builder, self.of, self.state = emitter, emitter.builder, of, state
        self.slots = [word_at(emitter, state, Held.FIELDS + 2 * nth) for nth in range(len(of.kinds))]

    @staticmethod
    def begin(emitter: Emitter, of: Layout, words: Any) -> "HeldValue":
        state = memory.on_stack(emitter, size := Held.FIELDS + 2 * len(of.kinds))
        cgutils.memset(emitter.builder, state, I64(8 * size), 0)
        point(emitter, state, Held.WORDS, words)
        return HeldValue(emitter, of, state)

    def get(self) -> Value:
        emitter = self.emitter
        with self.builder.if_then(cgutils.is_null(self.builder, read(emitter, self.state, Held.IS_HELD))):
            self.set(records.load(emitter, self.of, pointer(emitter, self.state, Held.WORDS)))
        return self._fields()

    def set(self, value: Value) -> None:
        """The old arrays are released last, since the new ones may be the same."""
        emitter, fields = self.emitter, records.fields_of(self.emitter, self.of, value)
        old = self._blocks()
        for kind, slot, field in zip(self.of.kinds, self.slots, fields, strict=True):
            if isinstance(kind, Word):
                self.builder.store(records.encode(emitter, kind, field), slot)
            elif isinstance(kind, ListOf):
                self._keep_list(slot, collections.expect("list", emitter, field))
            elif arrays.is_array(field := emitter.present(field)):
                cases(emitter, partial(self._keep_array, kind, slot), field)
            else:
                self._keep_array(kind, slot, field)
        for block in old:
            references.release(self.builder, block)
        write(emitter, self.state, Held.IS_HELD, 1)

    def end(self) -> Any:
        """Gives the value's words. With a list they are new ones, if the call has used the value."""
        emitter, builder = self.emitter, self.builder
        with builder.if_then(cgutils.is_not_null(builder, read(emitter, self.state, Held.IS_HELD))):
            words, value = pointer(emitter, self.state, Held.WORDS), self._fields()
            if self.of.last_list:
                words = memory.allocate(emitter, records.size_of(emitter, self.of, value))
                point(emitter, self.state, Held.WORDS, words)
            records.store(emitter, self.of, value, words)
            for block in self._blocks():
                references.release(builder, block)
        return pointer(emitter, self.state, Held.WORDS)

    def _fields(self) -> Value:
        def field(kind: Word | ArrayOf | ListOf, slot: Any) -> Value:
            if isinstance(kind, Word):
                return records.decode(self.emitter, kind, self.builder.load(slot))
            if isinstance(kind, ListOf):
                return Value(self._list_type(), pointer(self.emitter, slot, 0))
            reference = self.builder.load(self.builder.bitcast(slot, REFERENCE.as_pointer()))
            return records.array_at(self.emitter, kind, reference, Origin.VALUE)

        fields = [*map(field, self.of.kinds, self.slots)]
        return self.emitter.pack(fields, self.of.record) if self.of.record else fields[0]

    def _blocks(self) -> list[Any]:
        slots = zip(self.of.kinds, self.slots, strict=True)
        return [pointer(self.emitter, slot, 0) for kind, slot in slots if isinstance(kind, ArrayOf)]

    def _list_type(self) -> Any:
        return records.list_type(self.emitter, self.of)

    def _keep_list(self, slot: Any, items: Value) -> None:
        self._list_type().unify(None, items.type)
        point(self.emitter, slot, 0, items.ir)

    def _keep_array(self, kind: ArrayOf, slot: Any, given: Value) -> Value:
        """It shares an array of the very type, unless that is a constant, and converts anything else."""
        emitter, builder = self.emitter, self.builder

        def share(array: Value) -> None:
            references.count(builder, builder.extract_value(array.ir, 0), 1)
            builder.store(array.ir, builder.bitcast(slot, REFERENCE.as_pointer()))

        def convert() -> None:
            array = arrays.new(emitter, UINT64, kind.shape)
            records.store_field(emitter, kind, memory.words_of(emitter, array.ir), given)
            share(array)

        if not isinstance(given.type, ArrayType) or given.type.shape != kind.shape:
            convert()
            return emitter.constant(None)
        if Origin.VALUE in emitter.context.known.changed:
            emitter.context.met.changed |= given.type.origin
        is_counted = cgutils.is_not_null(builder, builder.extract_value(given.ir, 0))
        with builder.if_else(builder.and_(is_counted, self._has_items(kind, given))) as (then, otherwise):
            with then:
                share(given)
            with otherwise:
                convert()
        return emitter.constant(None)

    def _has_items(self, kind: ArrayOf, array: Value) -> Any:
        if kind.item is layout.ID:
            if array.type.item == ID:
                return I1(True)
            is_signed = ids_are_signed(self.emitter)
            return self.builder.select(is_signed, I1(array.type.item == INT64), I1(array.type.item == UINT64))
        return I1(array.type.item == (FLOAT64 if kind.item is layout.FLOAT else INT64))
