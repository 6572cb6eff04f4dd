"""Reference counting, by which an array lasts for as long as any name has it, and no longer.

Arrays are thus shared exactly as in Python, and a loop that makes one in each turn needs memory for only
those that it still has. A *block* is from `malloc`, and is a count followed by words.

numba counts the references of variables, arguments and results. An operation borrows its operands, and
`Emitter.finish` settles the rest. A call that fails frees nothing, but it ends its attempt.
"""

from collections.abc import Callable, Iterator
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types

from .kinds import I64, TEXT, WORDS, ArrayType, CountedHandle, OneOf, may_be_array


class Counter:
    """Stands in for numba's own runtime, which a library that needs no Python cannot link."""

    def __init__(self, context: Any) -> None:
        self.context = context

    def incref(self, builder: ir.IRBuilder, of: Any, datum: Any) -> None:
        for block in blocks_in(self.context, builder, of, datum):
            count(builder, block, 1)

    def decref(self, builder: ir.IRBuilder, of: Any, datum: Any) -> None:
        for block in blocks_in(self.context, builder, of, datum):
            release(builder, block)


def new(builder: ir.IRBuilder, words: Any, fail_if: Callable[[Any, str], None]) -> Any:
    """Gives the only reference to a new block."""
    malloc = cgutils.get_or_insert_function(builder.module, ir.FunctionType(TEXT, [I64]), "malloc")
    block = builder.bitcast(builder.call(malloc, [builder.mul(builder.add(words, I64(1)), I64(8))]), WORDS)
    fail_if(cgutils.is_null(builder, block), "MemoryError: there is no room for an array")
    builder.store(I64(1), block)
    return cgutils.make_anonymous_struct(builder, [block, builder.gep(block, [I64(1)])])


def release(builder: ir.IRBuilder, block: Any) -> None:
    count(builder, block, -1)


def blocks_in(context: Any, builder: ir.IRBuilder, of: Any, datum: Any) -> Iterator[Any]:
    """Gives the blocks that a value refers to. Any of them may be null."""
    if isinstance(of, ArrayType | CountedHandle):
        yield builder.extract_value(datum, 0)
    elif isinstance(of, OneOf) and may_be_array(of):
        yield builder.extract_value(datum, [OneOf.ARRAY, 0])
    elif isinstance(of, types.BaseTuple):
        for nth, field in enumerate(of):
            if _has_blocks(field):
                yield from blocks_in(context, builder, field, builder.extract_value(datum, nth))
    elif _has_blocks(of):
        optional = context.make_helper(builder, of, datum)
        for block in blocks_in(context, builder, of.type, optional.data):
            yield builder.select(optional.valid, block, WORDS(None))


def _has_blocks(of: Any) -> bool:
    if isinstance(of, types.Optional):
        return _has_blocks(of.type)
    if isinstance(of, types.BaseTuple):
        return any(map(_has_blocks, of))
    return isinstance(of, CountedHandle) or may_be_array(of)


def count(caller: ir.IRBuilder, block: Any, step: int) -> None:
    if (function := caller.module.globals.get(name := f"count.{step}")) is None:
        function = ir.Function(caller.module, ir.FunctionType(ir.VoidType(), [WORDS]), name)
        function.linkage = "internal"
        builder, (own,) = ir.IRBuilder(function.append_basic_block()), function.args
        with builder.if_then(cgutils.is_not_null(builder, own)):
            builder.store(left := builder.add(builder.load(own), I64(step)), own)
            if step < 0:
                signature = ir.FunctionType(ir.VoidType(), [TEXT])
                free = cgutils.get_or_insert_function(builder.module, signature, "free")
                with builder.if_then(cgutils.is_null(builder, left)):
                    builder.call(free, [builder.bitcast(own, TEXT)])
        builder.ret_void()
    caller.call(function, [block])
