"""Finds a function's syntax and the objects that it names, and spells out `sum` and the like as loops."""

import ast
import builtins
import contextlib
import linecache
from collections import ChainMap
from collections.abc import Mapping
from typing import Any

from ..source import CompileError, Place


def definition_of(function: Any) -> ast.FunctionDef:
    """A lambda is given as the `def` that it stands for."""
    code, place = function.__code__, Place.of(function)
    starts = [(line or 0, column or 0) for line, _, column, end in code.co_positions() if end]
    for node in ast.walk(ast.parse("".join(linecache.getlines(place.file, function.__globals__)))):
        if isinstance(node, ast.FunctionDef) and node.name == code.co_name:
            if min([node.lineno, *(decorator.lineno for decorator in node.decorator_list)]) == place.line:
                return node
        elif isinstance(node, ast.Lambda) and code.co_name == "<lambda>" and node.lineno == place.line:
            # A line may have several, and the function's instructions say from which columns they come.
            first, last = (node.lineno, node.col_offset), (node.end_lineno or 0, node.end_col_offset or 0)
            if all(first <= start < last for start in starts):
                return define(node.args, [ast.Return(node.body)], node)
    reason = f"the source of {code.co_name} cannot be found; define it with `def`, in a file or a notebook"
    raise CompileError(place, reason)


def surroundings_of(function: Any) -> Mapping[str, Any]:
    """What the names that are not the function's own variables mean at this moment."""
    enclosed = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It has not been assigned yet.
            enclosed[name] = cell.cell_contents
    return ChainMap(enclosed, function.__globals__, vars(builtins))


def define(parameters: ast.arguments, body: list[ast.stmt], at: ast.AST, name: str = "function") -> Any:
    definition: Any = ast.parse(f"def {name}(): pass").body[0]
    definition.args, definition.body = parameters, body
    return ast.fix_missing_locations(ast.copy_location(definition, at))


def parameters_named(names: list[str]) -> ast.arguments:
    return ast.arguments([], [ast.arg(name) for name in names], None, [], [], None, [])


def variables_of(node: ast.AST) -> list[str]:
    """Those that are assigned in it, but not within a generator expression, which has its own."""
    if isinstance(node, ast.Name):
        return [node.id] if isinstance(node.ctx, ast.Store) else []
    children = [] if isinstance(node, ast.GeneratorExp | ast.ListComp) else ast.iter_child_nodes(node)
    return list(dict.fromkeys(name for child in children for name in variables_of(child)))


def extreme(symbol: str, if_empty: str) -> tuple[str, str, str]:
    turn = f"_best_ = _item_ if _best_ is None or _item_ {symbol} _best_ else _best_"
    return "_best_ = None", turn, f"if _best_ is None: {if_empty}\nreturn _best_"


EMPTY = "raise ValueError('there is nothing to choose from; give a default')"
REDUCTIONS: dict[tuple[Any, ...], tuple[str, str, str]] = {
    (sum,): ("_total_ = 0", "_total_ += _item_", "return _total_"),
    (sum, "start"): ("_total_ = _given_", "_total_ += _item_", "return _total_"),
    (min,): extreme("<", EMPTY),
    (max,): extreme(">", EMPTY),
    (min, "default"): extreme("<", "return _given_"),
    (max, "default"): extreme(">", "return _given_"),
    (any,): ("pass", "if _item_: return True", "return False"),
    (all,): ("pass", "if not _item_: return False", "return True"),
}
"""By function and keyword: what to do first, for each `_item_`, and last. The keyword is `_given_`."""


def spell_out(steps: tuple[str, str, str], over: ast.expr, at: ast.Call) -> list[ast.stmt]:
    """The body of a function that does a reduction. Its outermost loop is over `_items_`."""

    def parse(text: str) -> list[Any]:
        module = ast.parse(text)
        for node in ast.walk(module):
            ast.copy_location(node, at)
        return module.body

    first, turn, last = map(parse, steps)
    if not isinstance(over, ast.GeneratorExp | ast.ListComp):
        over = parse("(_each_ for _each_ in _items_)")[0].value
    assert isinstance(over, ast.GeneratorExp | ast.ListComp)
    turn.insert(0, ast.Assign([ast.Name("_item_", ast.Store())], over.elt))
    for clause in reversed(over.generators):
        for condition in reversed(clause.ifs):
            turn = [ast.If(condition, turn, [])]
        items = ast.Name("_items_", ast.Load()) if clause is over.generators[0] else clause.iter
        turn = [ast.For(clause.target, items, turn, [])]
    return [*first, *turn, *last]
