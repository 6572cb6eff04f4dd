"""Every operator, function and method gives what Python's or NumPy's does, for each kind of argument."""

import itertools
import re
from pathlib import Path

import pytest
from test_language import Case
from traces import HEAD, outcomes

from lockstep.compile import arrays, collections, functions, syntax

ARGUMENTS = """
INTS = numpy.array([0, 1, -1, 2, -7, 64, 2**53 + 1, 2**63 - 1, -2**63, 3])
IDS = numpy.array([0, 1, 5, 2, 63, 64, 2**53 + 1, 2**63, 2**64 - 1, 3], numpy.uint64)
FLOATS = numpy.array([0.0, -0.0, 0.5, -2.5, 2.0, 2.0**53, 1e308, math.inf, -math.inf, math.nan])

def number(kind, nth):
    whole = int(INTS[nth]) if nth < 9 else 2**63
    return (nth % 2 == 1, whole, float(FLOATS[nth]), INTS[nth] > 0, INTS[nth], IDS[nth], FLOATS[nth])[kind]

def whole(kind, nth):
    return (nth % 2 == 1, int(INTS[nth]), INTS[nth] > 0, INTS[nth], IDS[nth])[kind]

def vector(kind, nth):
    return numpy.array([number(3 + kind, nth), number(3 + kind, 3)])

def matrix(kind, nth):
    return numpy.array([vector(kind, nth % 5), vector(kind, (nth + 2) % 5)])

def either(kind, nth):
    return number(kind, nth) if kind < 7 else vector(kind - 7, nth)
"""
KINDS = {"number": 7, "whole": 5, "vector": 4, "matrix": 4, "either": 11}
LIMITS = [
    "compiled integers have 127 bits",
    "this float is too large for an integer",
    "`sum` rounds in another way after an int beyond 64 bits",
    "a negative power of an int",
    "two NaNs meet",
    "a NaN has no place",
    "is not for NumPy's bools",
    "is not for an array of bools",
    "for a mask",
    "make the array one of floats",
    "this int does not fit in numpy",
]
"""The only reasons for which compiled code may fail where Python goes on. The manual has each."""


def calls(names: str, arguments: str) -> list[str]:
    return [f"{name}({arguments})" for name in names.split()]


def of_math(names: str, arguments: str) -> list[str]:
    return [f"math.{call}" for call in calls(names, arguments)]


GROUPS: list[tuple[list[str], list[str]]] = [
    *((["either"] * 2, [f"a {symbol} b"]) for symbol in ["+", "-", "*", "/", "//", "%", "&", "|", "^", ">>"]),
    (["either"] * 2, ["real(a, small(b)) ** b"]),
    (["either"] * 2, ["a << small(b)"]),
    (["either"] * 2, ["unsigned(numpy.maximum(a, b))", "unsigned(numpy.minimum(a, b))"]),
    (["number"] * 2, [f"a {symbol} b" for symbol in ["<", "<=", "==", "!=", ">", ">="]]),
    (["number"] * 2, ["a < b < 3", "(a, 1) < (b, 2)", "(a,) == (b,)", "a or b", "a and b", "a in (b, 3)"]),
    (["number"], ["sum((a, 3), 0.5)"]),
    (["number"] * 2, calls("divmod min max", "a, b") + of_math("atan2 copysign fmod pow hypot log", "a, b")),
    (["number"] * 2, [f"operator.{call}" for call in calls("add mul and_ or_ xor", "a, b")]),
    (["number"] * 2, [*calls("sum min max any all numpy.array", "(a, b)"), "sum((a, 3), start=b * 1.0)"]),
    (["number"] * 2, ["sorted([a, b])[0]", "sorted((a, b), reverse=True)[0]", "list((a, b)).copy().pop()"]),
    (["number"] * 2, ["len(set((a, b)).copy())", "Counter((a, b))[a]", "{a: 1}.get(b, 2)", "a in [b]"]),
    (
        ["number"] * 2,
        ["max(Counter({1: a, 2: b}).copy().items())", "min({a: b}.keys())", "min({a: b}.values())"],
    ),
    (["number"] * 2, ["numpy.array([(a, b)[nth] for nth in range(2)])", "numpy.array(((a, a), (b, b)))"]),
    (["number"], of_math(f"{functions.OF_ONE} log ceil floor trunc isnan isinf isfinite", "a")),
    (["number"], [*calls("bool int float round", "a"), "not a", "numpy.full(2, a)", "(a or None) == 1"]),
    (["whole"], ["(4, 5, 6)[a]", "[4, 5, 6][a]", "INTS[a]", "numpy.eye(3)[1, a]", "sum(range(small(a)))"]),
    (["either"], ["-a", "+a", "~a", *calls("abs numpy.abs numpy.exp numpy.log numpy.sqrt numpy.tanh", "a")]),
    (["either"], calls("numpy.sum numpy.mean numpy.min numpy.max numpy.linalg.norm", "a")),
    (["either"], calls("a.sum a.mean a.min a.max a.copy", "")),
    (
        ["matrix"],
        [*calls("len sum numpy.array numpy.copy numpy.sum numpy.linalg.norm", "a"), "a.shape, a.size"],
    ),
    (["matrix"], ["a + numpy.zeros((2, 2))", "a * numpy.identity(2)", "a @ numpy.ones(2)"]),
    (["vector"] * 2, ["a @ b", "a.dot(b)", *calls("numpy.dot numpy.outer", "a, b"), "numpy.array([a, b])"]),
    (["matrix", "vector"], ["a @ b", "b @ a", "with_first(a, b)"]),
    (["matrix"] * 2, ["a @ b", "settled(numpy.linalg.solve(a, b))", "settled(numpy.linalg.solve(a, b[0]))"]),
    (["vector", "number"], ["b in a", "with_first(a, b)"]),
    (["vector", "either"], ["increased(a, b)"]),
    (["either"] * 2, [*calls("numpy.dot numpy.outer", "a, b"), "a.dot(b)", "numpy.array([a, b])"]),
    (["either", "number"], ["increased(numpy.array(a), b)", "numpy.copy(real(a, small(b))) ** b"]),
    (["either", "vector"], ["numpy.outer(a, b) + numpy.outer(b, a)", "numpy.eye(2) - numpy.outer(a, a)"]),
    (
        ["either", "vector"],
        ["numpy.array(a) * b", "numpy.outer(numpy.copy(a), b)", "b + numpy.outer(b, a)[1]"],
    ),
    (["either", "matrix"], ["with_first(b, numpy.array(a))"]),
    (["either", "vector"], ["max([numpy.dot(a, b), 1]) > 1", "float(numpy.dot(b, a))"]),
    (
        ["either"],
        ["numpy.array(a).copy()", "numpy.array(a)[0]", *calls("len sum numpy.sum", "numpy.array(a)")],
    ),
]
HELPERS = '''
def small(exponent):
    """Python would take for ever over a large power."""
    assert numpy.max(exponent * 1.0) < 100 or numpy.max(exponent * 1.0) > 1e300
    return exponent

def real(base, exponent):
    """Python would give a complex number, for which a compiled program fails."""
    assert numpy.min(base * 1.0) >= 0 or numpy.max(exponent * 1.0 % 1) != 0.5 or numpy.max(base * 1.0) > 0
    return base

def unsigned(extreme):
    """The processor decides which of two zeros is the greater."""
    return extreme + False

def settled(solution):
    """Hides the rounding of what should be zero."""
    return solution + 1000.5

def with_first(array, item):
    array[0] = item
    return array

def increased(array, by):
    alias = array
    alias += by
    return array
'''


@pytest.mark.parametrize("families, expressions", GROUPS, ids=[it[0] for _, it in GROUPS])
def test_each_kind_of_argument_gives_what_python_gives(
    families: list[str], expressions: list[str], tmp_path: Path
) -> None:
    lines = ["def function(case, _):"]
    for name, family, field in zip("ab", families, ("id", "n"), strict=False):
        lines.append(f"    {name} = {family}(case.{field} // 10, case.{field} % 10)")
    lines += [f"    if case.which == {nth}: show(({it}))" for nth, it in enumerate(expressions)]
    source = ARGUMENTS + HELPERS + "\n".join([*lines, "    return case\n"])
    choices = itertools.product(range(len(expressions)), *(range(10 * KINDS[it]) for it in families))
    found = dict(outcomes(source, itertools.starmap(Case, choices), tmp_path))
    known = "|".join(["^agrees", "^raises", *LIMITS])
    assert {outcome: case for case, outcome in found.items() if not re.search(known, outcome)} == {}
    assert {case.which for case in found if found[case] == "agrees"} == {*range(len(expressions))}


def test_nothing_is_provided_without_being_compared() -> None:
    text, names = " ".join(it for _, expressions in GROUPS for it in expressions), {}
    exec(HEAD, names)
    called = {eval(it, names) for it in re.findall(r"(?<![\w.])((?:numpy|math|operator)\.[\w.]+)\(", text)}
    provided = {*functions.FUNCTIONS, *arrays.WITH_SHAPES, *(it[0] for it in syntax.REDUCTIONS)}
    lacking = [it.__name__ for it in provided - called - {*functions.OF_REDUCTIONS}]
    assert [name for name in lacking if not re.search(rf"(?<![\w.]){name}\(", text)] == []
    # `list` and `set` are made of `append` and `add`.
    methods = {*arrays.METHODS, *itertools.chain(*collections.METHODS.values())} - {"append", "add"}
    assert [name for name in methods if f".{name}(" not in text] == []
