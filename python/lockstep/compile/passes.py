"""Finds a second pass over a call's messages, which a compiled program reads as a stream."""

import ast
from collections.abc import Iterator

from ..definition import Definition
from ..source import CompileError, Place
from ..vertex import SECOND_PASS
from .syntax import definition_of

READERS = "all", "any", "Counter", "list", "max", "min", "set", "sorted", "sum"


def refuse_second_pass(program: Definition) -> None:
    """Only a use that always follows a pass is refused, so no program that would run compiled is."""
    source = definition_of(program.function)
    arguments = [*source.args.posonlyargs, *source.args.args]
    if len(arguments) < 2:
        raise CompileError(Place.of(program.function), "it takes the vertex and the messages as *args")
    name = arguments[1].arg
    names = [it for it in ast.walk(source) if isinstance(it, ast.Name) and it.id == name]
    if any(isinstance(it.ctx, ast.Store) for it in names):
        return
    blocks = [getattr(it, part, None) for it in ast.walk(source) for part in ("body", "orelse")]
    for block in (it for it in blocks if isinstance(it, list)):
        for nth, statement in enumerate(block):
            if first := next((it for it in passes_in(statement) if it in names), None):
                later = [
                    it for rest in block[nth:] for it in ast.walk(rest) if it in names and it is not first
                ]
                if later:
                    raise CompileError(
                        Place(program.function.__code__.co_filename, later[0].lineno), SECOND_PASS
                    )


def passes_in(node: ast.AST) -> Iterator[ast.AST]:
    """Gives what is looped over whenever `node` is run."""
    parts = [it for it in ast.iter_child_nodes(node) if not isinstance(it, ast.stmt)]
    match node:
        case ast.IfExp(test=first) | ast.BoolOp(values=[first, *_]) | ast.Assert(test=first):
            parts = [first]
        case ast.Lambda():
            parts = []
        case ast.GeneratorExp() | ast.ListComp() | ast.SetComp() | ast.DictComp():
            parts = [node.generators[0].iter]
            yield parts[0]
        case ast.For():
            yield node.iter
        case ast.Call(func=ast.Name(id=reader), args=[first, *_]) if reader in READERS:
            yield first
    for part in parts:
        yield from passes_in(part)
