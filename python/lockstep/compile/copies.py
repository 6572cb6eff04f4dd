"""Finds where a program takes a copy of its value for the value itself."""

import ast
import dis
import inspect
from collections.abc import Iterator
from typing import Any

from ..datatypes import DataType, Kept, Number, Record
from ..layout import BOOL, ID, INT
from ..source import CompileError, LastingError, Place
from .syntax import definition_of

SMALL = Number(BOOL), Number(ID), Number(INT)
"""Python has only one of each bool and of each small integer."""


def refuse_mistaken_copies(function: Any, value_type: DataType) -> None:
    function = inspect.unwrap(function)
    has_is = any(it.opname == "IS_OP" for it in dis.get_instructions(function))
    if isinstance(value_type, Kept) or not (has_is or value_type.has_arrays()):
        return
    try:
        source = definition_of(function)
    except CompileError:
        return
    value = f"{[*source.args.posonlyargs, *source.args.args][0].arg}.value"
    fields = zip(value_type.names, value_type.fields, strict=True) if isinstance(value_type, Record) else ()
    readings = {value: value_type} | {f"{value}.{name}": of for name, of in fields}
    arrays = {reading for reading, of in readings.items() if of.has_arrays()}
    for node in ast.walk(source):
        match node:
            case ast.Compare(reading, [ast.Is() | ast.IsNot()], [ast.Name() | ast.Attribute()]) if (
                ast.unparse(reading) in readings and readings[ast.unparse(reading)] not in SMALL
            ):
                place = Place(function.__code__.co_filename, node.lineno)
                raise LastingError(place, f"{ast.unparse(reading)} is a copy, so `is` never holds; use ==")
            case ast.Assign([ast.Name(name)], reading) if ast.unparse(reading) in arrays:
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
