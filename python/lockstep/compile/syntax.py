"""Finds a function's syntax and the objects that it names, and spells out `sum` and the like as loops."""

import __future__

import ast
import contextlib
import copy
import linecache
import sys
import warnings
from collections import ChainMap, Counter
from collections.abc import Iterator, Mapping
from types import CodeType
from typing import Any

from ..source import CompileError, Place

Comprehension = ast.GeneratorExp | ast.ListComp | ast.SetComp | ast.DictComp


def definition_of(function: Any) -> ast.FunctionDef:
    """The syntax that Python compiles to the function's very code. A lambda is given as a `def`."""
    code, place = function.__code__, Place.of(function)
    # The cache may have the text from before an edit, which is right until the module is reloaded.
    texts = ["".join(linecache.getlines(place.file, function.__globals__))]
    if not texts[0]:
        texts = [next((text for text in magic_cells(function) if gives_code_of(function, text)), "")]
    if not gives_code_of(function, texts[0]):
        linecache.checkcache(place.file)
        texts.append("".join(linecache.getlines(place.file, function.__globals__)))
        if any(texts) and not gives_code_of(function, texts[1]):
            raise CompileError(
                place,
                f"{code.co_name} is not what this file now says; if the file was edited, reload its module",
            )
    found = [node for node in ast.walk(ast.parse(texts[-1])) if defines(node, code)]
    # Of lambdas within each other, the last is the innermost.
    if found and all(found[-1] in ast.walk(outer) for outer in found):
        node: Any = found[-1]
        return define(node.args, [ast.Return(node.body)], node) if isinstance(node, ast.Lambda) else node
    reason = f"the source of {code.co_name} cannot be found; define it with `def`, in a file or a notebook"
    raise CompileError(place, reason)


def magic_cells(function: Any) -> Iterator[str]:
    """The code of a notebook's cells that begin with a magic such as `%%time`, newest first.

    IPython keeps no source under the name that it gives such code, but has the cell in its history.
    """
    if "get_ipython" in function.__globals__:
        shell = function.__globals__["get_ipython"]()
        for cell in reversed(shell.history_manager.input_hist_raw):
            if cell.lstrip().startswith("%%"):
                yield shell.transform_cell(cell.lstrip().partition("\n")[2])


def gives_code_of(function: Any, text: str) -> bool:
    code = function.__code__
    flags = code.co_flags & __future__.annotations.compiler_flag | ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
    with contextlib.suppress(SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        module = ast.parse(text)
        if "@pytest_ar" in function.__globals__:
            # pytest has rewritten the module's assertions, without changing what they mean.
            config = getattr(function.__globals__.get("__loader__"), "config", None)
            sys.modules["_pytest.assertion.rewrite"].rewrite_asserts(
                module, text.encode(), code.co_filename, config
            )
        # A notebook compiles each statement by itself, which changes the instructions that use an import.
        alone = [it for it in module.body if code.co_firstlineno <= (it.end_lineno or 0)]
        for statements in module.body, *([it] for it in alone):
            compiled = compile(ast.Module(statements, []), code.co_filename, "exec", flags, dont_inherit=True)
            if code in codes_within(compiled):
                return True
    return False


def codes_within(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from codes_within(constant)


def defines(node: ast.AST, code: CodeType) -> bool:
    if isinstance(node, ast.FunctionDef) and node.name == code.co_name:
        return min([node.lineno, *(it.lineno for it in node.decorator_list)]) == code.co_firstlineno
    if not isinstance(node, ast.Lambda) or (code.co_name, code.co_firstlineno) != ("<lambda>", node.lineno):
        return False
    # A line may have several, and the instructions say from which columns they come, unless Python omits it.
    starts = [(line or 0, column or 0) for line, _, column, end in code.co_positions() if end]

    def holds(part: ast.expr) -> list[bool]:
        first, last = (part.lineno, part.col_offset), (part.end_lineno or 0, part.end_col_offset or 0)
        return [first <= start < last for start in starts]

    return not starts or all(holds(node)) and any(holds(node.body))


def surroundings_of(function: Any) -> Mapping[str, Any]:
    """What the names that are not the function's own variables mean at this moment."""
    enclosed = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        try:
            enclosed[name] = cell.cell_contents
        except ValueError:
            raise CompileError(Place.of(function), f"{name} has no value yet") from None
    return ChainMap(enclosed, function.__globals__, function.__builtins__)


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
    children = [] if isinstance(node, Comprehension) else ast.iter_child_nodes(node)
    return list(dict.fromkeys(name for child in children for name in variables_of(child)))


def names_read_by(node: ast.AST) -> list[str]:
    """Without those that a comprehension within it assigns, which only its first iterable cannot see."""
    if isinstance(node, ast.Name):
        return [node.id]
    names = [name for child in ast.iter_child_nodes(node) for name in names_read_by(child)]
    if isinstance(node, Comprehension):
        own = [name for clause in node.generators for name in variables_of(clause)]
        names = [name for name in names if name not in own] + names_read_by(node.generators[0].iter)
    return list(dict.fromkeys(names))


def extreme(symbol: str, if_empty: str) -> tuple[str, str, str]:
    turn = f"best = item if is_empty or item {symbol} best else best\nis_empty = False"
    return "best = None\nis_empty = True", turn, f"if is_empty: {if_empty}\nreturn best"


def summing(start: str) -> tuple[str, str, str]:
    turn = "lost += rounding_error(total, item)\ntotal = settled(total, lost, item) + item"
    last = "return compensated(total, lost, given)" if start == "given" else "return compensated(total, lost)"
    return f"total = {start}\nlost = 0.0", turn, last


def extreme_by_key(symbol: str, if_empty: str) -> tuple[str, str, str]:
    turn = (
        f"rank = key\nif is_empty or rank {symbol} best_rank: best, best_rank = item, rank\nis_empty = False"
    )
    return "best = best_rank = None\nis_empty = True", turn, f"if is_empty: {if_empty}\nreturn best"


def sorting_by_key(
    reverse: str, *, into: str = "result.copy()", then: str = "return ordered"
) -> tuple[str, str, str]:
    """Each rank is paired with its item's position, which keeps the sort stable in either direction."""
    last = f"""
ranks, step, position = [], -1 if {reverse} else 1, 0
for item in result:
    ranks.append((key, position))
    position += step
ranks.sort(reverse={reverse})
ordered, position = {into}, 0
for rank in ranks:
    ordered[position] = result[rank[1] * step]
    position += 1
{then}"""
    return "result = []", "result.append(item)", last


def commonest(then: str) -> tuple[str, str, str]:
    first, _, last = sorting_by_key("True", then=then)
    return first, "result.append((item, items[item]))", last.replace("(key,", "(item[1],")


EMPTY = "raise ValueError('there is nothing to choose from; give a default')"
REDUCTIONS: dict[tuple[Any, ...], tuple[str, str, str]] = {
    (sum,): summing("0"),
    (sum, "start"): summing("given"),
    (min,): extreme("<", EMPTY),
    (max,): extreme(">", EMPTY),
    (min, "default"): extreme("<", "return given"),
    (max, "default"): extreme(">", "return given"),
    (min, "key"): extreme_by_key("<", EMPTY),
    (max, "key"): extreme_by_key(">", EMPTY),
    (min, "default", "key"): extreme_by_key("<", "return given"),
    (max, "default", "key"): extreme_by_key(">", "return given"),
    (sorted, "key"): sorting_by_key("False"),
    (sorted, "key", "reverse"): sorting_by_key("given"),
    (any,): ("pass", "if item: return True", "return False"),
    (all,): ("pass", "if not item: return False", "return True"),
    (list,): ("result = []", "result.append(item)", "return result"),
    (sorted,): ("result = []", "result.append(item)", "result.sort()\nreturn result"),
    (sorted, "reverse"): ("result = []", "result.append(item)", "result.sort(reverse=given)\nreturn result"),
    (set,): ("result = set()", "result.add(item)", "return result"),
    (Counter,): ("result = Counter()", "result[item] += 1", "return result"),
}
"""By function and sorted keywords: what to do first, for each `item`, and last.

`key` stands for the item's key, and any other keyword is `given`.
"""

METHODS: dict[tuple[Any, ...], tuple[str, tuple[str, str, str]]] = {
    ("sort", 0, "key"): ("list", sorting_by_key("False", into="items", then="")),
    ("sort", 0, "key", "reverse"): ("list", sorting_by_key("given", into="items", then="")),
    ("most_common", 0): ("Counter", commonest("return ordered")),
    ("most_common", 1): (
        "Counter",
        commonest(
            "while ordered and position > given:\n    ordered.pop()\n    position -= 1\nreturn ordered"
        ),
    ),
}
"""By name, number of arguments and sorted keywords: the kind of collection that has it, and its steps."""

COUNTER = "result = Counter()", "result[item] = count_of(result, items, item)", "return result"
"""For what is no comprehension, and so may be a dictionary."""
DICTIONARY = "result = {}", "result[item[0]] = item[1]", "return result"
KINDS: dict[Any, str] = {list: "list", set: "set", dict: "dict", Counter: "Counter"}
"""The collections that can be made."""

OF_A_LIST = REDUCTIONS | {
    (any,): ("result = False", "if item: result = True", "return result"),
    (all,): ("result = True", "if not item: result = False", "return result"),
}
"""Python builds the whole list first, so nothing stops early."""


def hidden(name: str) -> str:
    """A name that no variable of the user's can have, as Python's parser turns this letter into an `a`."""
    return name + "\N{FEMININE ORDINAL INDICATOR}"


def item_at(reduction: ast.expr) -> str:
    """Each reduction has its own name for its item, since a key may use that within another reduction."""
    return hidden(f"item_{reduction.lineno}_{reduction.col_offset}")


def key_of_item(key: ast.expr, reduction: ast.expr) -> ast.expr | None:
    """Gives what calling a `key=` on the reduction's item comes to, if that can be written out."""
    item = ast.Name(item_at(reduction), ast.Load())
    if all(isinstance(it, ast.Name | ast.Attribute | ast.Load) for it in ast.walk(key)):
        return ast.fix_missing_locations(ast.copy_location(ast.Call(key, [item], []), key))
    if not isinstance(key, ast.Lambda) or not (name := ast.unparse(key.args)).isidentifier():
        return None
    body = copy.deepcopy(key.body)
    for node in ast.walk(body):
        if isinstance(node, ast.Lambda) or name in variables_of(node):
            return None
        if isinstance(node, ast.Name) and node.id == name:
            node.id = item.id
    return body


def spell_out(
    steps: tuple[str, str, str], over: ast.expr, at: ast.expr, key: ast.expr | None
) -> list[ast.stmt]:
    """The body of a function that does a reduction. Its outermost loop is over the hidden `items`."""

    def parse(text: str) -> list[Any]:
        module = ast.parse(text)
        for node in ast.walk(module):
            ast.copy_location(node, at)
            if isinstance(node, ast.Name) and node.id != "ValueError":
                node.id = item_at(at) if node.id == "item" else hidden(node.id)
        return WithKey().visit(module).body

    class WithKey(ast.NodeTransformer):
        def visit_Name(self, node: ast.Name) -> Any:
            return key if node.id == hidden("key") else node

    first, turn, last = map(parse, steps)
    # A collection's type goes by its place, and these lists hold other items than the first step's.
    for made in (it for statement in last for it in ast.walk(statement) if isinstance(it, ast.List)):
        made.end_col_offset = -1 - (made.end_col_offset or 0)
    if not isinstance(over, Comprehension):
        over = parse("(each for each in items)")[0].value
    assert isinstance(over, Comprehension)
    item = (
        ast.copy_location(ast.Tuple([over.key, over.value], ast.Load()), over)
        if isinstance(over, ast.DictComp)
        else over.elt
    )
    turn.insert(0, ast.Assign([ast.copy_location(ast.Name(item_at(at), ast.Store()), at)], item))
    for clause in reversed(over.generators):
        for condition in reversed(clause.ifs):
            turn = [ast.If(condition, turn, [])]
        items = ast.Name(hidden("items"), ast.Load()) if clause is over.generators[0] else clause.iter
        turn = [ast.For(clause.target, items, turn, [])]
    return [*first, *turn, *last]
