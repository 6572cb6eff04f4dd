"""Rewrites a function so that numba sees only variables, branches, `while` loops and calls to our operations.

Syntax that has no method here is refused, so nothing is compiled with a meaning other than Python's.
"""

import ast
import inspect
from collections import ChainMap, Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any, NoReturn, Protocol

import numpy

from ..folds import Fold
from ..source import CompileError, Place
from . import arrays, collections, comparisons, containers, syntax
from .emitter import Emitter, Operation, Refusal, Site, Value
from .functions import FUNCTIONS, OF_REDUCTIONS, checked_sum, raise_exception, to_array
from .kinds import BOOL, INT, members_of

SYMBOLS: dict[type, str] = {
    **{
        ast.Add: "+",
        ast.Sub: "-",
        ast.Mult: "*",
        ast.Div: "/",
        ast.FloorDiv: "//",
        ast.Mod: "%",
        ast.Pow: "**",
        ast.MatMult: "@",
    },
    **{ast.LShift: "<<", ast.RShift: ">>", ast.BitAnd: "&", ast.BitOr: "|", ast.BitXor: "^"},
    **{ast.UAdd: "+", ast.USub: "-", ast.Invert: "~", ast.Not: "not"},
    **{ast.Eq: "==", ast.NotEq: "!=", ast.Lt: "<", ast.LtE: "<=", ast.Gt: ">", ast.GtE: ">="},
}
VARIES = object()
"""In place of an expression's value, if that is not known when compiling."""
HAS_METHODS = numpy.ndarray | numpy.generic | tuple
"""The methods of such a constant are compiled as those of a variable are."""


class Compiler(Protocol):
    """What a translation needs from the rest of the program."""

    context: Any
    assigning: set[Any]
    """These functions of the user's assign the vertex's value, by themselves or through others."""

    def note_constant(self, datum: Any, name: str) -> None: ...
    def aggregator(self, fold: Fold[Any], name: str) -> Value: ...
    def operation_for(self, function: Any) -> Operation: ...
    def operation_from(self, translation: "Translation") -> Operation: ...


def load(name: str) -> ast.expr:
    return ast.Name(name, ast.Load())


def assign(name: str, value: ast.expr) -> ast.stmt:
    return ast.Assign([ast.Name(name, ast.Store())], value)


def flag_of(variable: str) -> str:
    """The variable that says whether this one has a value."""
    return syntax.hidden(f"has_{variable}")


def field(of: ast.expr, nth: int) -> ast.expr:
    return ast.Subscript(of, ast.Constant(nth), ast.Load())


class Translation:
    def __init__(
        self, compiler: Compiler, source: ast.FunctionDef, file: str, outside: Mapping[str, Any]
    ) -> None:
        self.compiler, self.file, self.outside = compiler, file, outside
        self.place = Place(file, source.lineno)
        self.sites: list[Site] = []
        self.temporaries = 0
        self.changed_values: set[ast.Attribute] = set()
        self.assignments = 0
        """So many of the places that have been translated assign the vertex's value."""
        if source.args.vararg or source.args.kwarg:
            self.refuse(source, "a compiled function cannot take *arguments or **keywords")
        parameters = [
            each.arg for each in (*source.args.posonlyargs, *source.args.args, *source.args.kwonlyargs)
        ]
        self.variables = list(dict.fromkeys(parameters + syntax.variables_of(source)))
        self.assigned = {name for name in parameters if flag_of(name) not in parameters}
        """The variables that surely have a value here. Reading any other checks a flag first."""
        flags = [assign(flag_of(name), ast.Constant(False)) for name in self.variables[len(parameters) :]]
        body = [*flags, *self.block(source.body)]
        definition = syntax.define(syntax.parameters_named(parameters), body, source, source.name)
        scope = {f"site.{nth}": site.function for nth, site in enumerate(self.sites)}
        exec(compile(ast.Module([definition], []), file, "exec"), scope)
        self.function = scope[source.name]

    def refuse(self, node: Any, reason: str) -> NoReturn:
        raise CompileError(Place(self.file, node.lineno), reason)

    def apply(self, node: Any, operation: Operation, *operands: ast.expr) -> ast.expr:
        self.sites.append(Site(self.compiler.context, Place(self.file, node.lineno), operation))
        return ast.Call(load(f"site.{len(self.sites) - 1}"), [ast.Tuple(list(operands), ast.Load())], [])

    def temporary(self) -> str:
        self.temporaries += 1
        return syntax.hidden(f"temporary{self.temporaries}")

    def method_for(self, node: Any) -> Callable[[Any], Any]:
        method: Callable[[Any], Any] | None = getattr(self, f"on_{type(node).__name__}", None)
        if method is None and isinstance(node, ast.stmt):
            self.refuse(node, f"`{ast.unparse(node).split()[0].rstrip(':')}` is not for a compiled function")
        if method is None:
            self.refuse(node, f"`{ast.unparse(node)}` cannot be compiled; see docs/programs.md for what can")
        return method

    def known(self, node: ast.expr) -> Any:
        """The value of a constant, of a name from outside the function, or of plain arithmetic on those."""
        plain = (
            ast.Constant,
            ast.Name,
            ast.Attribute,
            ast.BinOp,
            ast.UnaryOp,
            ast.operator,
            ast.unaryop,
            ast.Load,
        )
        for part in ast.walk(node):
            if not isinstance(part, plain) or (isinstance(part, ast.Name) and part.id in self.variables):
                return VARIES
        try:
            return eval(compile(ast.Expression(node), self.file, "eval"), {}, self.outside)
        except (ArithmeticError, ValueError):
            return VARIES
        except (NameError, AttributeError, TypeError) as error:
            self.refuse(node, str(error))

    def may_act(self, node: ast.expr) -> bool:
        """Whether it calls anything that could change the vertex or send a message."""
        harmless = [*FUNCTIONS, *(key[0] for key in syntax.REDUCTIONS)]
        outside = syntax.names_read_by(node)
        for call in (part for part in ast.walk(node) if isinstance(part, ast.Call)):
            is_outside = all(name in outside for name in syntax.names_read_by(call.func))
            function = self.known(call.func) if is_outside else VARIES
            if not isinstance(function, type) and function not in harmless:
                return True
        return False

    # Statements. Each gives a list of statements.

    def block(self, statements: Sequence[ast.stmt]) -> list[ast.stmt]:
        before = set(self.assigned)
        body = [ast.copy_location(new, old) for old in statements for new in self.method_for(old)(old)]
        self.assigned = before
        return body

    def bind(self, target: ast.expr, value: ast.expr) -> list[ast.stmt]:
        match target:
            case ast.Name(name):
                self.assigned.add(name)
                return [assign(name, value), assign(flag_of(name), ast.Constant(True))]
            case ast.Attribute(owner, name):
                setter, self.assignments = partial(containers.set_attribute, name), self.assignments + 1
                return [ast.Expr(self.apply(target, setter, self.value(owner), value))]
            case ast.Subscript(owner, index):
                with self.changing(target):
                    assigned = self.apply(
                        target, containers.set_item, value, self.value(owner), self.value(index)
                    )
                return [*self.refuse_copies(target), ast.Expr(assigned)]
            case ast.Tuple(parts):
                whole = self.temporary()
                unpack = assign(
                    whole, self.apply(target, partial(containers.expect_length, len(parts)), value)
                )
                bound = (self.bind(part, field(load(whole), nth)) for nth, part in enumerate(parts))
                return [unpack, *(statement for statements in bound for statement in statements)]
        self.refuse(target, f"a compiled function cannot assign to {ast.unparse(target)}")

    @contextmanager
    def changing(self, target: ast.expr) -> Iterator[None]:
        """The `vertex.value` with which an assigned item begins is the vertex's own, and no copy.

        If another value is assigned meanwhile, Python changes the old one, whose words are gone here.
        """
        part, before, is_of_value = target, self.assignments, False
        while isinstance(target, ast.Subscript) and isinstance(part, ast.Attribute | ast.Subscript):
            if isinstance(part, ast.Attribute) and part.attr == "value":
                self.changed_values.add(part)
                is_of_value = True
            part = part.value
        yield
        if is_of_value and self.assignments > before:
            self.refuse(
                target, "this calls what assigns the value whose item it changes; make that call first"
            )

    def refuse_copies(self, target: ast.Subscript) -> list[ast.stmt]:
        """Refuses `vertex.response[0] = 1` and the like, which change nothing in Python either."""
        owner, attribute = target.value, None
        while isinstance(owner, ast.Attribute | ast.Subscript | ast.Call):
            attribute = getattr(owner, "attr", None)
            owner = owner.func if isinstance(owner, ast.Call) else owner.value
        if not isinstance(owner, ast.Name) or owner.id not in self.variables or attribute in (None, "value"):
            return []
        return [ast.Expr(self.apply(target, containers.refuse_copy, self.value(owner)))]

    def on_Assign(self, node: ast.Assign) -> list[ast.stmt]:
        value = self.temporary()
        return [
            assign(value, self.value(node.value)),
            *(statement for target in node.targets for statement in self.bind(target, load(value))),
        ]

    def on_AnnAssign(self, node: ast.AnnAssign) -> list[ast.stmt]:
        return self.on_Assign(ast.Assign([node.target], node.value)) if node.value else [ast.Pass()]

    def on_AugAssign(self, node: ast.AugAssign) -> list[ast.stmt]:
        if self.may_act(node.target):
            self.refuse(node, "a call cannot be a part of what is updated; assign its result first")
        with self.changing(node.target):
            return self.updated(node)

    def updated(self, node: ast.AugAssign) -> list[ast.stmt]:
        target, before = node.target, []
        has_call = any(isinstance(it, ast.Call | syntax.Comprehension) for it in ast.walk(target))
        if isinstance(target, ast.Subscript) and (has_call or self.may_act(node.value)):
            # A call could change what the container or the index is, or use the messages up.
            parts = ast.copy_location(ast.Name(self.temporary(), ast.Load()), node)
            self.variables.append(parts.id)
            before = self.bind(
                parts, self.value(ast.copy_location(ast.Tuple([target.value, target.slice]), node))
            )
            before += self.refuse_copies(target)
            owner, index = (ast.copy_location(field(parts, nth), node) for nth in range(2))
            target = ast.fix_missing_locations(ast.copy_location(ast.Subscript(owner, index), node))
        operands = self.value(target), self.value(node.value)
        result = self.apply(node, partial(arrays.in_place, SYMBOLS[type(node.op)]), *operands)
        return [*before, *self.bind(target, result)]

    def on_Expr(self, node: ast.Expr) -> list[ast.stmt]:
        return [ast.Pass() if isinstance(node.value, ast.Constant) else ast.Expr(self.value(node.value))]

    def on_Return(self, node: ast.Return) -> list[ast.stmt]:
        return [ast.Return(node.value and self.value(node.value))]

    def on_If(self, node: ast.If) -> list[ast.stmt]:
        return [ast.If(self.condition(node.test), self.block(node.body), self.block(node.orelse))]

    def on_While(self, node: ast.While) -> list[ast.stmt]:
        endless = isinstance(node.test, ast.Constant) and node.test.value is True
        test = node.test if endless else self.condition(node.test)
        return [ast.While(test, self.block(node.body), self.block(node.orelse))]

    def on_For(self, node: ast.For) -> list[ast.stmt]:
        items, position, turn, before = (
            self.temporary(),
            self.temporary(),
            self.temporary(),
            set(self.assigned),
        )
        begin = [assign(items, self.looped_over(node.iter)), assign(position, self.constant(node, 0))]
        advance = assign(turn, self.apply(node, containers.next_item, load(items), load(position)))
        leave = ast.If(field(load(turn), 0), [assign(position, field(load(turn), 2))], [ast.Break()])
        body = [advance, leave, *self.bind(node.target, field(load(turn), 1)), *self.block(node.body)]
        self.assigned = before
        unless_broken = (
            [ast.If(field(load(turn), 0), [ast.Pass()], self.block(node.orelse))] if node.orelse else []
        )
        return [*begin, ast.While(ast.Constant(True), body, []), *unless_broken]

    def on_Pass(self, node: ast.stmt) -> list[ast.stmt]:
        return [node]

    on_Break = on_Continue = on_Pass

    def on_Assert(self, node: ast.Assert) -> list[ast.stmt]:
        if not __debug__:
            return [ast.Pass()]
        message = node.msg or ast.Constant(ast.unparse(node.test))
        return [ast.If(self.condition(node.test), [ast.Pass()], self.fail(node, AssertionError, [message]))]

    def on_Raise(self, node: ast.Raise) -> list[ast.stmt]:
        name, arguments = (node.exc.func, node.exc.args) if isinstance(node.exc, ast.Call) else (node.exc, [])
        kind = name and self.known(name)
        if not (isinstance(kind, type) and issubclass(kind, BaseException)) or len(arguments) > 1:
            self.refuse(node, 'a compiled function raises as in `raise ValueError(f"why {number}")`')
        return self.fail(node, kind, arguments)

    def fail(self, node: ast.stmt, kind: type, message: list[ast.expr]) -> list[ast.stmt]:
        pieces: list[str | None] = [kind.__name__ + ": " * len(message)]
        values = []
        for part in message[0].values if message and isinstance(message[0], ast.JoinedStr) else message:
            part = part.value if isinstance(part, ast.FormattedValue) else part
            known = part.value if isinstance(part, ast.Constant) else self.known(part)
            is_text = isinstance(known, str)
            pieces.append(str(known) if is_text else None)
            values += [] if is_text else [self.value(part)]
        # The `raise` is never reached. It tells numba that the function does not return from here.
        return [ast.Expr(self.apply(node, partial(raise_exception, pieces), *values)), ast.Raise()]

    # Expressions. Each gives an expression.

    def value(self, node: ast.expr) -> Any:
        if (known := self.known(node)) is not VARIES:
            return self.constant(node, known)
        return self.method_for(node)(node)

    def constant(self, node: Any, known: Any) -> ast.expr:
        if isinstance(known, Fold):
            aggregator = self.compiler.aggregator(known, ast.unparse(node))
            return self.apply(node, lambda _: aggregator)
        if isinstance(known, numpy.ndarray) and any(
            isinstance(part, ast.BinOp | ast.UnaryOp) for part in ast.walk(node)
        ):
            # Arithmetic gives a new array each time.
            return self.apply(node, lambda emitter: arrays.copy(emitter, emitter.constant(known)))
        self.compiler.note_constant(known, ast.unparse(node))
        return self.apply(node, lambda emitter: emitter.constant(known))

    def condition(self, node: ast.expr) -> ast.expr:
        if isinstance(node, ast.Compare) and len(node.ops) > 1:
            node = self.links_of(node)
        if isinstance(node, ast.BoolOp):
            return ast.BoolOp(node.op, [self.condition(operand) for operand in node.values])
        return self.apply(node, containers.truth, self.value(node))

    def on_Name(self, node: ast.Name) -> ast.expr:
        if node.id in self.assigned:
            return load(node.id)

        def check(emitter: Emitter, is_assigned: Value, value: Value) -> Value:
            emitter.fail_if(
                emitter.builder.not_(is_assigned.ir), f"UnboundLocalError: {node.id} has no value"
            )
            return value

        return self.apply(node, check, load(flag_of(node.id)), load(node.id))

    def on_Attribute(self, node: ast.Attribute) -> ast.expr:
        if node in self.changed_values:
            return self.apply(node, containers.get_own_value, self.value(node.value))
        attribute = partial(containers.get_attribute, node.attr)
        return self.apply(
            node,
            lambda emitter, owner: containers.lasting(emitter, attribute(emitter, owner)),
            self.value(node.value),
        )

    def read_once(self, node: ast.expr) -> Any:
        """As `value`, for what is only measured, indexed or looped over. Edges need no memory for that."""
        if isinstance(node, ast.Attribute) and self.known(node) is VARIES and node not in self.changed_values:
            return self.apply(node, partial(containers.get_attribute, node.attr), self.value(node.value))
        return self.value(node)

    def looped_over(self, node: ast.expr) -> Any:
        """As `read_once`. Only here can `zip` and `enumerate` stand, since they are used up by one loop."""
        function = self.known(node.func) if isinstance(node, ast.Call) else None
        if not isinstance(node, ast.Call) or function is not zip and function is not enumerate:
            return self.read_once(node)
        keywords = {it.arg: it.value for it in node.keywords}
        given = [*node.args, *keywords.values()]
        if function is enumerate and node.args and len(given) <= 2 and keywords.keys() <= {"start"}:
            operands = self.looped_over(given[0]), *map(self.value, given[1:])
            return self.apply(node, containers.enumerated, *operands)
        is_strict = self.known(keywords["strict"]) if "strict" in keywords else False
        if function is zip and node.args and keywords.keys() <= {"strict"} and isinstance(is_strict, bool):
            return self.apply(node, partial(containers.zipped, is_strict), *map(self.looped_over, node.args))
        self.refuse(node, f"{function.__name__} cannot take these arguments in a compiled program")

    def on_Subscript(self, node: ast.Subscript) -> ast.expr:
        if isinstance(index := self.known(node.slice), int):
            return self.apply(node, partial(containers.get_fixed_item, index), self.read_once(node.value))
        return self.apply(node, containers.get_item, self.read_once(node.value), self.value(node.slice))

    def on_Tuple(self, node: ast.Tuple) -> ast.expr:
        return self.apply(node, lambda emitter, *items: emitter.pack(items), *map(self.value, node.elts))

    def on_List(self, node: ast.List) -> ast.expr:
        return self.collection("list", node, node.elts)

    def on_Set(self, node: ast.Set) -> ast.expr:
        return self.collection("set", node, node.elts)

    def on_Dict(self, node: ast.Dict) -> ast.expr:
        pairs = zip(node.keys, node.values, strict=True)
        return self.collection(
            "dict", node, [it or self.refuse(node, "** cannot be compiled") for pair in pairs for it in pair]
        )

    def collection(self, kind: str, node: ast.expr, items: Sequence[ast.expr]) -> ast.expr:
        place = self.file, node.lineno, node.col_offset, node.end_col_offset or 0
        return self.apply(node, partial(collections.new, kind, place), *map(self.value, items))

    def on_ListComp(self, node: ast.ListComp | ast.SetComp | ast.DictComp) -> ast.expr:
        steps = {ast.ListComp: syntax.REDUCTIONS[list,], ast.SetComp: syntax.REDUCTIONS[set,]}
        return self.loop(node, steps.get(type(node), syntax.DICTIONARY), node, [])

    on_SetComp = on_DictComp = on_ListComp

    def on_IfExp(self, node: ast.IfExp) -> ast.expr:
        return ast.IfExp(self.condition(node.test), self.value(node.body), self.value(node.orelse))

    def on_BoolOp(self, node: ast.BoolOp) -> ast.expr:
        """numba would judge the truth of the operands in its own way, so this becomes statements."""
        result, (first, *others) = syntax.hidden("result"), node.values
        goes_on = load(result) if isinstance(node.op, ast.And) else ast.UnaryOp(ast.Not(), load(result))
        later: list[ast.stmt] = []
        for operand in reversed(others):
            later = [ast.If(goes_on, [assign(result, operand), *later], [])]
        body = [assign(result, first), *later, ast.Return(load(result))]
        return self.call_inner(node, body, {}, syntax.names_read_by(node))

    def on_UnaryOp(self, node: ast.UnaryOp) -> ast.expr:
        return self.apply(node, partial(containers.unary, SYMBOLS[type(node.op)]), self.value(node.operand))

    def on_BinOp(self, node: ast.BinOp) -> ast.expr:
        """A hash multiplies and keeps the low bits, which are right even if the product has too many.

        That holds only if no float takes part, so such an expression is one operation on all its operands.
        """
        symbol = SYMBOLS[type(node.op)]
        bound = self.known(node.right)
        masks = isinstance(bound, int) and (
            symbol == "&" and bound >= 0 or symbol == "%" and bound > 0 and bound.bit_count() == 1
        )
        leaves: list[ast.expr] = []

        def tree_of(part: ast.expr, only_low_bits: bool) -> Any:
            """The position of a leaf, or else a symbol and two trees."""
            if only_low_bits and isinstance(part, ast.BinOp) and self.known(part) is VARIES:
                inner = SYMBOLS.get(type(part.op))
                if inner in ("+", "-", "*", "<<", "^", "|"):
                    return inner, tree_of(part.left, True), tree_of(part.right, inner != "<<")
            leaves.append(self.value(part))
            return len(leaves) - 1

        whole = symbol, tree_of(node.left, masks), tree_of(node.right, False)

        def operate(emitter: Emitter, *values: Value) -> Value:
            operands = [emitter.present(value) for value in values]
            may_wrap = masks and all({*members_of(it.type)} <= {INT, BOOL} for it in operands)

            def value_of(tree: Any) -> Value:
                if isinstance(tree, int):
                    return operands[tree]
                sides = value_of(tree[1]), value_of(tree[2])
                return arrays.binary(tree[0], emitter, *sides, may_wrap=may_wrap)

            return value_of(whole)

        return self.apply(node, operate, *leaves)

    def links_of(self, node: ast.Compare) -> ast.BoolOp:
        """Spells out a chain of comparisons with `and`."""
        if any(isinstance(part, ast.Call) for middle in node.comparators[:-1] for part in ast.walk(middle)):
            self.refuse(
                node, "a call cannot be the middle of a chain of comparisons; assign its result first"
            )
        pairs = zip([node.left, *node.comparators], node.ops, node.comparators, strict=False)
        links: list[ast.expr] = [ast.Compare(left, [operator], [right]) for left, operator, right in pairs]
        return ast.fix_missing_locations(ast.copy_location(ast.BoolOp(ast.And(), links), node))

    def on_Compare(self, node: ast.Compare) -> ast.expr:
        if len(node.ops) > 1:
            return self.on_BoolOp(self.links_of(node))
        (operator,), (right,) = node.ops, node.comparators
        if isinstance(operator, ast.Is | ast.IsNot):
            if self.known(right) is not None:
                self.refuse(node, "in a compiled function `is` is only for None; use ==")
            test: Operation = lambda emitter, value, _: Value(BOOL, emitter.is_none(value))  # noqa: E731
        elif isinstance(operator, ast.In | ast.NotIn):
            test = containers.contains
        else:
            test = partial(comparisons.comparison, SYMBOLS[type(operator)])
        answer = self.apply(node, test, self.value(node.left), self.value(right))
        return ast.UnaryOp(ast.Not(), answer) if isinstance(operator, ast.IsNot | ast.NotIn) else answer

    def on_Call(self, node: ast.Call) -> ast.expr:
        function, arguments = self.known(node.func), list(node.args)
        if isinstance(node.func, ast.Attribute) and isinstance(self.known(node.func.value), HAS_METHODS):
            function = VARIES
        names = [
            keyword.arg or self.refuse(node, "**keywords cannot be compiled") for keyword in node.keywords
        ]
        if callable(function):
            if len(arguments) == 2 and not names and function is sum:
                named = ast.Call(node.func, arguments[:1], [ast.keyword("start", arguments[1])])
                return self.reduce(ast.copy_location(named, node), (sum, "start"))
            if len(arguments) == 1 and (function, *sorted(names)) in syntax.REDUCTIONS:
                return self.reduce(node, (function, *sorted(names)))
            if not arguments and not names and function in syntax.KINDS:
                return self.collection(syntax.KINDS[function], node, [])
            if len(arguments) == 1 and not names and function is numpy.array:
                return self.array(node, arguments[0])
        if callable(function) and function in arrays.WITH_SHAPES and arguments:
            make = partial(arrays.WITH_SHAPES[function], self.shape(arguments.pop(0)))
            operation = containers.with_checked_arguments(function.__name__, make)
        elif function is not VARIES:
            try:
                operation = self.compiler.operation_for(function)
            except Refusal as refusal:
                self.refuse(node, str(refusal))
            self.assignments += inspect.isfunction(function) and function in self.compiler.assigning
        elif isinstance(node.func, ast.Attribute):
            if written := syntax.METHODS.get((node.func.attr, len(arguments), *sorted(names))):
                given = [*arguments, *(it.value for it in node.keywords if it.arg != "key")]
                return self.loop(node, written[1], node.func.value, given, of_kind=written[0])
            operation = partial(containers.call_method, node.func.attr)
            arguments.insert(0, node.func.value)
        else:
            self.refuse(node, "only a function that is defined outside this one can be called")

        def call(emitter: Emitter, *values: Value) -> Value:
            keywords = dict(zip(names, values[len(arguments) :], strict=True))
            return operation(emitter, *values[: len(arguments)], **keywords)

        evaluate = self.read_once if function is len else self.value
        return self.apply(node, call, *map(evaluate, (*arguments, *(each.value for each in node.keywords))))

    def shape(self, node: ast.expr) -> tuple[int, ...]:
        sizes = [self.known(it) for it in node.elts] if isinstance(node, ast.Tuple) else self.known(node)
        sizes = tuple(sizes) if isinstance(sizes, list | tuple) else (sizes,)
        if not 1 <= len(sizes) <= 2 or not all(isinstance(it, int) and it > 0 for it in sizes):
            self.refuse(node, "an array's shape is one or two constants, which are at least 1")
        return sizes

    def array(self, node: ast.expr, items: ast.expr) -> ast.expr:
        count = None
        match items:
            case ast.List(parts):
                values = (self.array(it, it) if isinstance(it, ast.List) else self.value(it) for it in parts)
                return self.apply(node, arrays.of_parts, *values)
            case ast.ListComp(_, [ast.comprehension(_, ast.Call(called, [stop]), [])]) if (
                self.known(called) is range
            ):
                (count,) = self.shape(stop)
        return self.apply(node, partial(to_array, count), self.value(items))

    def reduce(self, node: ast.Call, kind: tuple[Any, ...]) -> ast.expr:
        """The loop becomes a function of its own."""
        over, given = node.args[0], [it.value for it in node.keywords if it.arg != "key"]
        has_key = "key" in kind
        is_list = isinstance(over, ast.ListComp) and not has_key
        if is_list and given and self.clash(over, given[0]):
            self.refuse(
                node, f"assign `{ast.unparse(given[0])}` to a variable first, before or after the list"
            )
        if isinstance(over, ast.SetComp | ast.DictComp) or isinstance(over, ast.ListComp) and has_key:
            # It must be whole before the loop, so it is made into an expression that is no comprehension.
            over = ast.fix_missing_locations(ast.copy_location(field(ast.Tuple([over], ast.Load()), 0), over))
        steps = (syntax.OF_A_LIST if is_list else syntax.REDUCTIONS)[kind]
        if kind == (sum, "start") and type(start := self.known(given[0])) is int:
            steps = syntax.summing(str(start))
        if kind == (Counter,) and not isinstance(over, syntax.Comprehension):
            steps = syntax.COUNTER
        result = self.loop(node, steps, over, given, sums_a_list=is_list and kind[0] is sum)
        if kind[0] is not sum:
            return result
        is_of_items_alone = not given
        if isinstance(over, ast.GeneratorExp | ast.ListComp):
            own = [name for clause in over.generators for name in syntax.variables_of(clause)]
            is_of_items_alone &= len(over.generators) == 1 and set(syntax.names_read_by(over.elt)) <= set(own)
            over = over.generators[0].iter
        # The items are evaluated a second time, for their type, so there must be no call among them.
        is_of_items_alone &= all(isinstance(it, ast.Name | ast.Attribute | ast.Load) for it in ast.walk(over))
        return self.apply(node, checked_sum, result, *([self.value(over)] if is_of_items_alone else []))

    def loop(
        self,
        node: ast.expr,
        steps: tuple[str, str, str],
        over: ast.expr,
        given: list[ast.expr],
        *,
        sums_a_list: bool = False,
        of_kind: str | None = None,
    ) -> ast.expr:
        """Takes these steps for the items of a comprehension, or else of what may have to be `of_kind`."""
        key = None
        for keyword in (it for it in getattr(node, "keywords", ()) if it.arg == "key"):
            if not (key := syntax.key_of_item(keyword.value, node)):
                self.refuse(node, "such a key cannot be compiled")
        if of_kind and isinstance(over, syntax.Comprehension):
            self.refuse(node, "assign the comprehension to a variable first")
        body, read = syntax.spell_out(steps, over, node, key), syntax.names_read_by(key) if key else []
        if isinstance(over, syntax.Comprehension):
            own = [name for clause in over.generators for name in syntax.variables_of(clause)]
            if not set(own).isdisjoint(read):
                self.refuse(node, "the key and the generator use one name for two variables; rename one")
            read += [name for name in syntax.names_read_by(over) if name not in own]
            over = over.generators[0].iter
        names = map(syntax.hidden, ("items", "given"))
        items = self.looped_over(over)
        if of_kind:
            items = self.apply(node, partial(collections.expect, of_kind), items)
        operands = dict(zip(names, (items, *map(self.value, given)), strict=False))
        return self.call_inner(node, body, operands, read, sums_a_list=sums_a_list)

    def call_inner(
        self,
        node: ast.expr,
        body: list[ast.stmt],
        operands: dict[str, ast.expr],
        read: list[str],
        *,
        sums_a_list: bool = False,
    ) -> ast.expr:
        """Runs statements within an expression, as a function that is also handed the variables it reads."""
        for name in (name for name in read if name in self.variables):
            # One that may have no value fails only when it is read.
            operands |= {it: load(it) for it in ([name] if name in self.assigned else [name, flag_of(name)])}
        source = syntax.define(syntax.parameters_named(list(operands)), body, node)
        called: Any = {syntax.hidden(it.__name__): it for it in (*OF_REDUCTIONS, *syntax.KINDS)}
        outside = ChainMap(called, self.outside)  # type: ignore[arg-type]
        inner = self.compiler.operation_from(within := Translation(self.compiler, source, self.file, outside))
        self.assignments += within.assignments
        if sums_a_list:
            inner = partial(arrays.sum_of_list, inner, syntax.hidden("given") in operands, self.may_act(node))
        return self.apply(node, inner, *operands.values())

    def clash(self, one: ast.expr, other: ast.expr) -> bool:
        """Whether it could matter which of the two is evaluated first."""

        def may_notice(node: ast.expr) -> bool:
            return self.may_act(node) or any(getattr(it, "attr", None) == "value" for it in ast.walk(node))

        return self.may_act(one) and may_notice(other) or self.may_act(other) and may_notice(one)
