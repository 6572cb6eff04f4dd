"""Finds the variables whose arrays could get a second name. Assigning to any other reuses its memory."""

import ast
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from numba.core import types

from . import arrays
from .emitter import Emitter, Value

COPYING_METHODS = "aggregate", "broadcast", "send", "send_to_neighbours", "send_to_in_neighbours"

Path = tuple[str | None, ...]
"""A part of a variable, from the outside in. Each step is a field's name, or None for an index."""


def shared_parts(
    function: ast.FunctionDef, only_reads: Callable[[ast.Call], bool], packs: Callable[[ast.Call], bool]
) -> dict[str, set[Path]]:
    """Gives each variable's parts that something may hold on to. A use in doubt counts, which costs memory.

    `only_reads` tells the calls that hold on to no argument, and `packs` those that make a record.
    """
    shared: dict[str, set[Path]] = defaultdict(set)

    def visit(node: ast.AST, is_read: bool = False, path: Path = ()) -> None:
        """`is_read` says that nothing holds on to the node's value, of which `path` is the part in use."""
        match node:
            case ast.Name(name, ast.Load()) if not is_read:
                shared[name].add(path)
            case ast.Attribute(owner, name):
                visit(owner, is_read or isinstance(node.ctx, ast.Store), (name, *path))
            case ast.Subscript(owner, index):
                steps = (None,) * (len(index.elts) if isinstance(index, ast.Tuple) else 1)
                visit(owner, is_read or isinstance(node.ctx, ast.Store), (*steps, *path))
                visit(index, is_read=True)
            case ast.Return(ast.Name()):
                # The variable is never assigned again.
                pass
            case ast.Call(called, arguments, keywords):
                copies = isinstance(called, ast.Attribute) and called.attr in COPYING_METHODS
                visit(called, is_read=getattr(called, "attr", None) != "_replace" or is_read)
                for argument in (*arguments, *(keyword.value for keyword in keywords)):
                    visit(argument, copies or only_reads(node) or is_read and packs(node))
            case ast.Assign(targets, value):
                for part in (*targets, value):
                    visit(part, all(isinstance(it, ast.Attribute | ast.Subscript) for it in targets))
            case _:
                computes = isinstance(node, ast.BinOp | ast.UnaryOp | ast.Compare | ast.AugAssign)
                for child in ast.iter_child_nodes(node):
                    visit(child, computes or is_read and isinstance(node, ast.Tuple))

    visit(function)
    return shared


def for_variable(shared: set[Path], emitter: Emitter, value: Value) -> Value:
    """Makes the arrays in a value last as long as a variable with these shared parts needs them."""
    is_shared = any(may_be_an_array(value.type, path) for path in shared)
    return (arrays.keep if is_shared else arrays.hold)(emitter, value)


def may_be_an_array(of: Any, path: Path) -> bool:
    """Whether that part of a value of this type may be an array, or have one."""
    if isinstance(of, types.Optional):
        return may_be_an_array(of.type, path)
    if not isinstance(of, types.BaseTuple):
        return isinstance(of, arrays.ArrayType) and len(path) < len(of.shape) and not any(path)
    if path and path[0] in getattr(of, "fields", ()):
        return may_be_an_array(of[of.fields.index(path[0])], path[1:])
    return any(may_be_an_array(field, ()) for field in of)
