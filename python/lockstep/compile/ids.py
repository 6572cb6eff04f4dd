"""Tells whether compiled code means on a graph of string ids what the function does in Python.

There it has a number for each string, which is its place in their order. So it may keep, send and compare
ids, and use them as keys, but do nothing else with them. A program is first compiled with *opaque* ids, whose
type has only those operations. If that succeeds, the code suits every kind of id,
unless it has arrays of them. Among numbers, their items are NumPy's.
"""

from typing import Any

from llvmlite import ir
from numba.core import cgutils

from .. import layout
from ..folds import Extreme, Fold
from ..layout import Word
from .emitter import Emitter, Refusal, Value
from .kinds import I64, I128, ID, INT, ArrayType, Origin, Shape, describe

MANIFESTS = {
    "manifest": layout.UNSIGNED_ID,
    "signed_manifest": layout.SIGNED_ID,
    "string_manifest": layout.TEXT_ID,
}
"""The executor says by a place among these what the graph's ids are."""


def signed_ids_flag(module: ir.Module) -> Any:
    """The executor sets this word to choose among the `MANIFESTS`. Linking merges all modules' copies."""
    if (word := module.globals.get("lockstep_signed_ids")) is None:
        word = ir.GlobalVariable(module, I64, "lockstep_signed_ids")
        word.initializer, word.linkage = I64(0), "weak"
    return word


def ids_are_signed(emitter: Emitter) -> Any:
    return cgutils.is_not_null(emitter.builder, emitter.builder.load(signed_ids_flag(emitter.builder.module)))


def type_of_ids(emitter: Emitter) -> Any:
    return ID if emitter.context.has_opaque_ids else INT


def array_of_ids(emitter: Emitter, shape: Shape, origin: Origin = Origin.CALL) -> ArrayType:
    emitter.context.arrays_of_ids.add(of := ArrayType(ID, shape, origin))
    return of


def id_from_word(emitter: Emitter, bits: Any) -> Value:
    builder = emitter.builder
    number = builder.select(ids_are_signed(emitter), builder.sext(bits, I128), builder.zext(bits, I128))
    return Value(type_of_ids(emitter), number)


def first_id(emitter: Emitter) -> Value:
    """Gives what an id starts as: 0, or else the empty string."""
    builder, starts = emitter.builder, [constant_bits(it, 0) for it in MANIFESTS.values()]
    table = cgutils.global_constant(builder, "first ids", ir.ArrayType(I64, len(starts))(starts))
    place = builder.load(signed_ids_flag(builder.module))
    return id_from_word(emitter, builder.load(builder.gep(table, [I64(0), place])))


def number_of_id(emitter: Emitter, value: Value) -> Value:
    """Gives what must be an id as the number that the executor has for it."""
    if not emitter.context.has_opaque_ids:
        return value
    if (value := emitter.present(value)).type != ID:
        raise Refusal(f"expected VertexId, found {describe(value.type)}")
    return Value(INT, value.ir)


def check_identity(emitter: Emitter, fold: Fold[Any]) -> None:
    """An id of 0 is unset. Only the identities of `Min` and `Max` follow the graph's ids."""
    if not emitter.context.has_opaque_ids or isinstance(fold, Extreme):
        return
    if any(word is layout.ID and number for word, number in fold.layout.numbers(fold.identity)):
        raise Refusal("the identity of its Fold has a number for a VertexId")


def constant_bits(word: Word, number: Any) -> int:
    """A constant id among strings is unset, or else the identity of a minimum. Neither is a vertex."""
    if word.kept_as() is layout.TEXT_ID:
        number = layout.INT.most if number else layout.INT.least
    return word.bits(number)
