"""The memory of compiled code, and the items that are kept in it."""

from typing import Any

from llvmlite import ir
from numba.core import cgutils

from . import references
from .emitter import Emitter, Value
from .kinds import I64, WORDS

ALLOCATE = ir.FunctionType(WORDS, [I64]).as_pointer()


def allocate(emitter: Emitter, words: Any) -> Any:
    """Gives so many zeros, which last until the library returns. The executor lends its allocator."""
    builder = emitter.builder
    if (allocator := builder.module.globals.get("lockstep_allocate")) is None:
        allocator = ir.GlobalVariable(builder.module, ALLOCATE, "lockstep_allocate")
        allocator.initializer, allocator.linkage = ALLOCATE(None), "weak"
    return builder.call(builder.load(allocator), [words])


def counted(emitter: Emitter, of: Any, words: Any) -> Value:
    """Gives a value that refers to so many unwritten words, which last for as long as anything does so."""
    return emitter.own(Value(of, references.new(emitter.builder, words, emitter.fail_if)))


def words_of(emitter: Emitter, reference: Any) -> Any:
    return emitter.builder.extract_value(reference, 1)


def part_of(emitter: Emitter, reference: Any, first_word: Any) -> Any:
    """Gives a reference to later words of the same block."""
    builder = emitter.builder
    return builder.insert_value(reference, builder.gep(words_of(emitter, reference), [first_word]), 1)


def on_stack(emitter: Emitter, words: int) -> Any:
    """Gives so many words, which are the same each time that this place in the function is passed."""
    with emitter.builder.goto_entry_block():
        return emitter.builder.alloca(I64, size=words)


def words_in(emitter: Emitter, of: Any) -> int:
    return -(-int(emitter.context.get_abi_sizeof(emitter.context.get_value_type(of))) // 8)


def address_of(emitter: Emitter, of: Any, items: Any, nth: Any) -> Any:
    words = emitter.builder.gep(items, [emitter.builder.mul(nth, I64(words_in(emitter, of)))])
    return emitter.builder.bitcast(words, emitter.context.get_value_type(of).as_pointer())


def load_item(emitter: Emitter, of: Any, items: Any, nth: Any) -> Value:
    return Value(of, emitter.builder.load(address_of(emitter, of, items, nth), align=8))


def store_item(emitter: Emitter, item: Value, items: Any, nth: Any) -> None:
    emitter.builder.store(item.ir, address_of(emitter, item.type, items, nth), align=8)


def copy_words(emitter: Emitter, to: Any, source: Any, words: Any) -> None:
    cgutils.raw_memmove(emitter.builder, to, source, words, 8, align=8)
