"""Memory that lasts until the library returns to the executor, and the items that are kept in it."""

from typing import Any

from llvmlite import ir
from numba.core import cgutils

from .emitter import I64, WORDS, Emitter, Value

ALLOCATE = ir.FunctionType(WORDS, [I64]).as_pointer()


def allocate(emitter: Emitter, words: Any) -> Any:
    """Gives so many zeros. The executor sets the word that points to its allocator."""
    builder = emitter.builder
    if (allocator := builder.module.globals.get("lockstep_allocate")) is None:
        allocator = ir.GlobalVariable(builder.module, ALLOCATE, "lockstep_allocate")
        allocator.initializer, allocator.linkage = ALLOCATE(None), "weak"
    return builder.call(builder.load(allocator), [words])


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
