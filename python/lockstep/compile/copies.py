"""Finds a change to a copy of the value that nothing reads afterwards, and so was meant for the value."""

import ast
from collections.abc import Iterator
from typing import Any

from ..datatypes import DataType, FixedArray, Record
from ..source import CompileError, LastingError, Place
from .syntax import definition_of


def refuse_lost_change(function: Any, value_type: DataType) -> None:
    if not isinstance(value_type, FixedArray | Record) or not value_type.has_arrays():
        return
    try:
        source = definition_of(function)
    except CompileError:
        return
    value = f"{[*source.args.posonlyargs, *source.args.args][0].arg}.value"
    fields = zip(value_type.names, value_type.fields, strict=True) if isinstance(value_type, Record) else ()
    readings = {value, *(f"{value}.{name}" for name, of in fields if isinstance(of, FixedArray))}
    for node in ast.walk(source):
        match node:
            case ast.Assign([ast.Name(name)], reading) if ast.unparse(reading) in readings:
                changes = [*changes_of(name, source)]
                # `own[0] = own[1]` reads the copy only to change it.
                within = {node.targets[0], *(part for it in changes for part in ast.walk(it))}
                uses = {it for it in ast.walk(source) if isinstance(it, ast.Name) and it.id == name}
                if changes and uses <= within:
                    raise LastingError(
                        Place(function.__code__.co_filename, changes[0].lineno),
                        f"the change would be lost, since `{name}` is a copy; assign it back to {value}",
                    )


def changes_of(name: str, source: ast.AST) -> Iterator[ast.stmt]:
    """Gives the statements that change the variable's array in place, and do nothing else with it."""
    for node in ast.walk(source):
        match node:
            case ast.AugAssign(target, _, given) | ast.Assign([ast.Subscript() as target], given):
                is_passed_on = any(name in names_in(it) for it in ast.walk(given) if isinstance(it, ast.Call))
                if root_of(target) == name and not is_passed_on:
                    yield node
            case ast.Expr(ast.Call(ast.Attribute(target, "fill" | "sort"))) if root_of(target) == name:
                yield node


def root_of(node: ast.expr) -> str | None:
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return node.id if isinstance(node, ast.Name) else None


def names_in(node: ast.AST) -> set[str]:
    return {it.id for it in ast.walk(node) if isinstance(it, ast.Name)}
