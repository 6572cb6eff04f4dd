"""A compiled function gives what Python gives, or raises what Python raises.

Each function here is compiled as an `along_edge` and called through ctypes, which needs no job.
"""

import contextlib
import ctypes
import enum
import functools
import itertools
import math
import operator
import random
import runpy
import struct
from typing import NamedTuple

import numpy
import pytest

from lockstep import CompileError, Vertex, VertexId, program
from lockstep.compile import functions
from lockstep.layout import UNSIGNED_ID, ids_of_graph

INTEGERS = [0, 1, -1, 2, -7, 3, 2**53 + 1, 2**63 - 1, -(2**63)]
IDS = [0, 5, 2**53 + 1, 2**63, 2**64 - 1]
FLOATS = [0.0, -0.0, 0.5, -2.5, 3.0, 2.0**53, 2.0**64, 1e308, math.inf, -math.inf, math.nan]
PRIMES = (2, 3, 5)


class Case(NamedTuple):
    which: int
    id: VertexId = 0
    n: int = 0
    x: float = 0.0
    y: float = 0.0


class Pair(NamedTuple):
    first: float
    second: int = 4


ALLOCATED = []


@ctypes.CFUNCTYPE(ctypes.c_void_p, ctypes.c_uint64)
def allocate(words):
    """Stands in for the executor's allocator."""
    ALLOCATED.append(ctypes.create_string_buffer(8 * words))
    return ctypes.addressof(ALLOCATED[-1])


def compiled(function, folder):
    @program(along_edge=function)
    def carrier(vertex: Vertex[int, Case], messages):
        vertex.vote_to_halt()

    carrier.compile(folder / "case.so")
    library = ctypes.CDLL(str(folder / "case.so"))
    with contextlib.suppress(ValueError):
        ctypes.c_void_p.in_dll(library, "lockstep_allocate").value = ctypes.cast(
            allocate, ctypes.c_void_p
        ).value
    along_edge = library.lockstep_along_edge
    along_edge.restype = ctypes.c_char_p

    def call(case):
        words = ctypes.create_string_buffer(struct.pack("qQqdd", *case), 40)
        raised = along_edge(None, words, ctypes.c_double(1))
        return raised.decode() if raised else Case(*struct.unpack("qQqdd", words.raw))

    def call_plain(case):
        try:
            # A library takes ids for unsigned until an executor tells it otherwise.
            with ids_of_graph(UNSIGNED_ID):
                return carrier.message_type.convert(function(case, 1.0))
        except Exception as error:
            return f"{type(error).__name__}: {error}"

    return call, call_plain


def assert_agrees(function, folder, cases):
    call, call_plain = compiled(function, folder)
    results = {case: (call(case), call_plain(case)) for case in cases}
    outcome = lambda result: result.split(":")[0] if isinstance(result, str) else repr(result)  # noqa: E731
    assert {case: pair for case, pair in results.items() if outcome(pair[0]) != outcome(pair[1])} == {}
    assert {case.which for case, pair in results.items() if isinstance(pair[0], Case)} == {
        case.which for case in results
    }, "some branch only ever raises"


def integers(case, _weight):
    which, id, n, _, _ = case
    if which == 0:
        return Case(0, id + n, n - 1)
    if which == 1:
        return Case(1, id // 3, id % n)
    if which == 2:
        return Case(2, abs(n) // (id + 1), n // -2)
    if which == 3:
        return Case(3, (id * 0x9E3779B97F4A7C15 + n) % 2**64, (id * id ^ n) & 0xFFFF)
    if which == 4:
        return Case(4, id >> (n % 200), (n << 3) | 1)
    if which == 5:
        return Case(5, max(id, n, 1), min(id, n), id / 4, float(n))
    if which == 6:
        return Case(6, (id > n) + 2 * (id == n) + 4 * (0 <= n < id), ~n)
    if which == 7:
        return Case(7, id or n, id and -n)
    return Case(8, (n % 5) ** (id % 20), divmod(n, 7)[1])


def test_integers_neither_wrap_nor_become_floats(tmp_path):
    assert_agrees(integers, tmp_path, itertools.starmap(Case, itertools.product(range(9), IDS, INTEGERS)))


def floats(case, _weight):
    which, id, _, x, y = case
    if which == 0:
        return Case(0, x=x / y, y=-x * y + 1)
    if which == 1:
        return Case(1, x=x % y, y=x // y)
    if which == 2:
        return Case(2, x=abs(x) ** y)
    if which == 3:
        return Case(3, x=min(x, y), y=max(x, y))
    if which == 4:
        return Case(4, (id < x) + 2 * (id == x) + 4 * (y >= id) + 8 * (x != y) + 16 * bool(x))
    if which == 5:
        return Case(5, int(x), round(x))
    if which == 6:
        return Case(6, math.isnan(x) + 2 * math.isinf(x) + 4 * math.isfinite(y), math.floor(y))
    if which == 7:
        return Case(7, x=math.sqrt(x), y=math.log(y))
    return Case(8, x=math.exp(x), y=math.atan2(x, y))


def test_floats_raise_where_python_does(tmp_path):
    cases = itertools.product(range(9), [2**53 + 1, 2**64 - 1], [0], FLOATS, FLOATS)
    assert_agrees(floats, tmp_path, itertools.starmap(Case, cases))


def collatz_steps(n, *, limit=50):
    for step in range(limit):
        if n == 1:
            steps = step
            break
        n = 3 * n + 1 if n % 2 else n // 2
    else:
        steps = None
    return steps


def control(case, _weight):
    which, n = case.which, case.n
    if which == 0:
        steps = collatz_steps(n, limit=9)
        return case._replace(n=-1 if steps is None else steps, id=steps == 7, x=steps or 0.5)
    if which == 1:
        return case._replace(n=collatz_steps(n) + 1)
    if which == 2:
        total = sum(i * j for i in range(n, -3, -2) if i not in PRIMES for j in PRIMES)
        return Case(2, any(n == prime for prime in PRIMES) + 2 * all(i < 5 for i in range(n)), total)
    if which == 3:
        return Case(3, PRIMES[n], max(range(n)), min((i / 2 for i in range(1, n)), default=math.inf))
    if which == 4:
        if n > 2:
            only_sometimes = n
        return Case(4, only_sometimes)
    if which == 5:
        best = max(Pair(i % 3 / 2, second=i) for i in range(n))
        return Case(5, best < Pair(1.0), best.second, best[0])
    total, (a, b) = 0, (0, 1)
    while a < n:
        a, b = b, a + b
        if a % 2:
            continue
        total += a / 4
    return Case(6, a, b, total)


def test_branches_loops_helpers_and_records_mean_what_they_do_in_python(tmp_path):
    assert_agrees(control, tmp_path, (Case(which, n=n) for which in range(7) for n in range(-4, 12)))


def failing(case, _weight):
    assert case.which != 0
    if case.which == 1:
        raise ValueError(f"100% wrong: {case.id}, {case.n - 2**64}, {case.x}, {case.x > 0}")
    return Case(2, case.id * case.id // case.id)


@pytest.fixture(scope="module")
def fail(tmp_path_factory):
    call, _ = compiled(failing, tmp_path_factory.mktemp("failing"))
    return lambda which: call(Case(which, 2**64 - 1, -5, 0.25))


def test_a_failure_has_its_message_and_its_line(fail):
    line = failing.__code__.co_firstlineno
    assert fail(0) == f"AssertionError: case.which != 0 (test_language.py, line {line + 1})"
    message = f"ValueError: 100% wrong: {2**64 - 1}, {-5 - 2**64}, 0.25, True"
    assert fail(1) == f"{message} (test_language.py, line {line + 3})"


def test_an_integer_that_would_lose_bits_fails_rather_than_differ_from_python(fail):
    assert fail(2).startswith("OverflowError: compiled integers have 127 bits")


class Phase(enum.IntEnum):
    FIRST = 1


class Shown(NamedTuple):
    """Its methods change nothing that a compiled program does."""

    n: int

    def __repr__(self):
        return "shown"

    def __add__(self, other):
        return Shown(self.n + other.n)

    def doubled(self):
        return 2 * self.n


HALF = numpy.float64(0.5)


def scaled(n, by=2):
    return n * by


@functools.wraps(scaled)
def scaled_more(n, by=3):
    return scaled(n, by)


def corners(case, _weight):
    which, n = case.which, case.n
    maybe, flag = Pair(0.5, n) if n > 2 else None, n > 4 if n % 2 else None
    if which == 0:
        return Case(0, n=(maybe or Pair(1.5, -1)).second, id=(flag or False) + 2 * ((flag and 7) is None))
    if which == 1:
        return Case(1, any([1 // (n - i) for i in (n - 1, 3)]) + 2 * all([0 // (n - i) for i in (-9, 5)]))
    if which == 2:
        return Case(2, x=(n * 3 + 0.5) % 2, n=(n * 2**100 * 2**100 + n) % 64)
    if which == 3:
        return Case(3, scaled_more(abs(n)), Shown(n).n + Phase.FIRST, n * HALF)
    if which == 4:
        # These are also the names of variables that the compiler makes, or once made.
        total = _total_ = item = temporary1_ = n
        return Case(4, n=sum(total + _total_ + item + temporary1_ + i for i in range(3)))
    if which == 5:
        if n > 2:
            rare = n
        nested = sum(sum(j for j in range(i)) + rare for i in range(n - 2))
        for j in range(2):
            nested += j
        return Case(5, n=nested)
    if which == 6:
        return Case(6, ((n, flag) < (3, True)) + 2 * ((flag, 1) == (None, 1)))
    return Case(7, min(it for it in (flag, True)))


def test_the_corners_of_the_language_mean_what_they_do_in_python(tmp_path):
    assert_agrees(corners, tmp_path, (Case(which, n=n) for which in range(8) for n in range(-2, 8)))


@pytest.mark.parametrize(
    "function, error",
    [
        (lambda case, _: Case(0, x=(case.id * 2**100 * 2.0**-170) % 1), "OverflowError"),
        (lambda case, _: Case(0, n=(case.n << 200) >> 199), "OverflowError"),
        (lambda case, _: Case(0, any(i < 0 for i in range(0, 2**127 - 1, 2**126))), "OverflowError"),
        (lambda case, _: Case(0, case.id * 2**63 + (2**63 - 1) < 2.0**127), "OverflowError"),
        (lambda case, _: Case(0, Pair(case.x) == Pair(case.x)), "ValueError: two NaNs"),
        (lambda case, _: Case(0, case.x in (1, case.x)), "ValueError: two NaNs"),
    ],
)
def test_what_would_differ_from_python_fails(function, error, tmp_path):
    call, _ = compiled(function, tmp_path)
    assert str(call(Case(0, 2**64 - 1, -1, math.nan))).startswith(error)


def never(*_):
    raise AssertionError


METHODS = "lt le gt ge eq ne bool len iter getitem contains new init getattribute"


@pytest.mark.parametrize("name", [*(f"__{it}__" for it in METHODS.split()), "_replace", "_make", "first"])
def test_a_record_that_behaves_in_its_own_way_is_refused(name, tmp_path):
    Own = type("Own", (Pair,), {name: never})
    with pytest.raises(CompileError, match=f"Own defines its own {name}"):
        compiled(lambda case, _: Case(Own(0.5, case.n).second), tmp_path)


class Modular(int):
    def __radd__(self, other):
        return (other + int(self)) % 7


class Reversed(tuple):
    def __iter__(self):
        return reversed(self[:])


THREE, BACKWARDS = Modular(3), Reversed((1, 2))


def above(number, limit=HALF):
    return number > limit


@pytest.mark.parametrize(
    "function, reason",
    [
        (lambda case, _: Case(1 if range(case.n) else 0), "neither true nor false"),
        (lambda case, _: Case(range(case.n) == (0, case.n, 1)), "found range"),
        (lambda case, _: Case(case.n + THREE), "its own __radd__"),
        (lambda case, _: Case(sum(BACKWARDS)), "its own __iter__"),
        (lambda case, _: Case(0, n=(case.x > HALF) - (case.y > HALF)), "not for NumPy's bools"),
    ],
)
def test_what_would_differ_from_python_is_refused(function, reason, tmp_path):
    with pytest.raises(CompileError, match=reason):
        compiled(function, tmp_path)


def random_expression(draw, depth, names):
    """It gives an int or a bool, well within 127 bits."""
    if depth == 0:
        return draw.choice([*names, *names, "0", "1", "3", "-2", "True"])
    forms = [
        *(f"(@ {symbol} @)" for symbol in ["+", "-", "*", "//", "%", "&", "|", "^", "<", "==", "and", "or"]),
        *["(not @)", "(-@)", "(@ if @ else @)", "(@ <= a < @)", "(@ in (@, @))", "((@, @) < (@, @))"],
        *["((@ * @ + @) % 8)", "abs(@)", "min(@, @)", "divmod(@, @)[1]", "(@, @, @)[@ % 4]"],
        *["((@ if @ else None) or @)", "((Pair(@, @) if @ else None) or Pair(@, @)).second"],
        *(f"{name}(# for i in range(@ % 4) if #)" for name in ("sum", "any", "all", "max")),
        *(f"{name}([# for i in (@, @)])" for name in ("sum", "any", "all", "min")),
        "min((# for i in range(@ % 3)), default=@)",
    ]
    inner = {"@": names, "#": [*names, "i"]}
    return "".join(
        random_expression(draw, draw.randrange(depth), inner[it]) if it in inner else it
        for it in draw.choice(forms)
    )


def assert_random_function_agrees(seed, folder):
    draw = random.Random(seed)
    lines = ["from test_language import Case, Pair", "def function(case, _):", "    a, b = case.n, case.id"]
    for which in range(4):
        first, second, third = (random_expression(draw, 3, ["a", "b"]) for _ in range(3))
        lines += [
            f"    if case.which == {which}:",
            f"        for i in range({first} % 3):",
            f"            a, b = b, {second} % 100",
            f"        return Case({which}, n={third})",
        ]
    (file := folder / f"random_{seed}.py").write_text("\n".join([*lines, "    return case\n"]))
    call, call_plain = compiled(runpy.run_path(str(file))["function"], folder)
    for case in itertools.starmap(Case, itertools.product(range(4), range(4), range(-3, 5))):
        mine, theirs = (str(it).split(":")[0] for it in (call(case), call_plain(case)))
        assert mine == theirs, f"{case} in\n{file.read_text()}"


@pytest.mark.parametrize("seed", range(2))
def test_a_random_function_means_what_it_does_in_python(seed, tmp_path):
    assert_random_function_agrees(seed, tmp_path)


def rounded(case, _weight):
    which, id, n, x, y = case
    if which == 0:
        return Case(0, x=n / 3, y=id / n)
    if which == 1:
        return Case(1, x=(id * n) / (n - 7), y=-5 / (id * 2**60 + 1))
    if which == 2:
        return Case(2, x=x**2, y=10 ** (y % 30))
    if which == 3:
        return Case(3, x=(x * 2**50) // y, y=math.copysign(1, -(x * 0 if n % 2 else math.nan)))
    return Case(4, x=math.hypot(x, y), y=math.hypot(x * 2.0**1000, y * 2.0**1000))


def test_quotients_powers_and_lengths_are_rounded_as_in_python(tmp_path):
    draw = random.Random(0)
    cases = [Case(which, id, n, 1.5, 2.5) for which in range(2) for id in IDS for n in INTEGERS]
    for which in [*range(5)] * 4000:
        id, n = draw.getrandbits(63) >> draw.randrange(12), draw.getrandbits(62) - 2**61 >> draw.randrange(12)
        cases.append(Case(which, id, n, draw.uniform(-4, 4), draw.uniform(-4, 4)))
    assert_agrees(rounded, tmp_path, cases)


def mixed(case, _weight):
    which, id, n, x, _ = case
    either = n if x > 0 else x
    if which == 0:
        return Case(0, n=int((either + 2) % 1000), x=either * either % 7, y=-either)
    if which == 1:
        return Case(
            1, (either == id) + 2 * (either < 2.0**53) + 4 * ((either, 1) < (id, 0)), int(abs(either) % 9)
        )
    if which == 2:
        return Case(2, x=either / 3, y=either // 2 * -0)
    if which == 3:
        return Case(3, n=round(either), x=(either or 2) ** -1)
    return Case(4, x=-sum(i * x for i in range(n % 2)), y=max(id, x, n) - id)


def test_what_is_sometimes_an_int_and_sometimes_a_float_is_each_in_its_turn(tmp_path):
    cases = itertools.product(
        range(5), IDS, [*INTEGERS, 2**53 - 1, 3**25], [0.5, -0.0, -2.5, -(2.0**53), math.nan]
    )
    assert_agrees(mixed, tmp_path, itertools.starmap(Case, cases))


def beside_numpy(case, _weight):
    is_high = above(case.x) | (case.y > HALF) if case.n else False
    return Case(0, int(is_high) + (case.n > 0), 3 if is_high and case.x < 9 else -3, is_high * 2.5)


def with_numpys_bools(case, _weight):
    x, y = case.x, case.y
    if case.which == 0:
        return Case(0, (x > HALF) + (y > HALF), operator.add(above(x), above(y)), 1 if ~(x > HALF) else 0)
    if case.which == 1:
        return Case(1, case.id < HALF * 2**65, (x > HALF) * case.n)
    return Case(2, n=-(0 < x < HALF))


def test_numpys_bools_count_and_its_floats_compare_in_their_own_way(tmp_path):
    cases = itertools.product(range(3), [2**64 - 1], [3], FLOATS, FLOATS)
    assert_agrees(with_numpys_bools, tmp_path, itertools.starmap(Case, cases))


def test_a_comparison_with_a_float_of_numpy_serves_wherever_its_bool_is_like_pythons(tmp_path):
    cases = itertools.product([0], [0], range(2), FLOATS, FLOATS)
    assert_agrees(beside_numpy, tmp_path, itertools.starmap(Case, cases))


@pytest.mark.parametrize("is_compensated, expected", [(False, 0.0), (True, 1.5)])
def test_sum_rounds_as_the_python_that_compiles_it_does(is_compensated, expected, tmp_path, monkeypatch):
    assert (sum([1e100, 1.5, -1e100]) == 1.5) == functions.SUM_IS_COMPENSATED
    monkeypatch.setattr(functions, "SUM_IS_COMPENSATED", is_compensated)
    call, _ = compiled(lambda case, _: Case(0, x=sum((case.x, case.y, -case.x))), tmp_path)
    assert call(Case(0, x=1e100, y=1.5)).x == expected


def test_numpys_float_ends_the_compensation_of_a_sum(tmp_path, monkeypatch):
    monkeypatch.setattr(functions, "SUM_IS_COMPENSATED", True)

    def sums(case, _weight):
        if case.which:
            return Case(1, x=sum((it * HALF for it in (case.x, case.y, -case.x)), start=1))
        return Case(0, x=sum((case.x, HALF, case.y, -case.x)), y=sum((case.x, case.y, -case.x, HALF)))

    call, _ = compiled(sums, tmp_path)
    assert call(Case(0, x=1e100, y=1.5)) == Case(0, x=0.0, y=2.0)
    assert call(Case(1, x=1e100, y=1.5)) == Case(1, x=0.0)


def test_sums_of_messages_and_of_ints_serve_beside_a_subclass_of_float(tmp_path, monkeypatch):
    monkeypatch.setattr(functions, "SUM_IS_COMPENSATED", True)

    @program()
    def scaling(vertex: Vertex[float, float], messages):
        vertex.value = MILE * sum(messages) + sum(1 for edge in vertex.edges if edge.weight > MILE)
        vertex.value += sum(2 * edge.weight for edge in vertex.edges)

    @program()
    def capping_each(vertex: Vertex[float, float], messages):
        vertex.value = sum(min(MILE, message) for message in messages)

    scaling.compile(tmp_path / "scaling.so")
    with pytest.raises(CompileError, match="make MILE a plain float"):
        capping_each.compile(tmp_path / "capping_each.so")


@pytest.mark.parametrize("compensates_ints", [False, True])
def test_ints_in_a_sum_of_floats_are_rounded_as_in_python_or_fail(compensates_ints, tmp_path, monkeypatch):
    assert (sum([1e100, 3, -1e100]) == 3) == functions.SUM_COMPENSATES_INTS
    monkeypatch.setattr(functions, "SUM_IS_COMPENSATED", True)
    monkeypatch.setattr(functions, "SUM_COMPENSATES_INTS", compensates_ints)
    call, _ = compiled(lambda case, _: Case(0, x=sum((case.x, case.id, case.y, -case.x))), tmp_path)
    assert call(Case(0, 3, x=1e100, y=1.5)).x == 1.5 + 3 * compensates_ints
    assert str(call(Case(0, 2**63, x=1e100, y=1.5))).startswith("OverflowError") != compensates_ints


class Length(float):
    pass


MILE = Length(1.5)


class Road(NamedTuple):
    length: float = MILE


@pytest.mark.parametrize(
    "function, reason",
    [
        (lambda case, _: Case(0, x=sum((case.x, case.y), start=case.n > 0)), "on its start"),
        (lambda case, _: Case(0, x=sum((case.x, case.y), start=case.n or True)), "on its start"),
        (lambda case, _: Case(0, x=sum((case.x, case.y), start=Phase.FIRST)), "on its start"),
        (lambda case, _: Case(0, x=sum((Phase.FIRST, case.x, case.y))), "make Phase.FIRST a plain int"),
        (lambda case, _: Case(0, x=sum((case.x, MILE, case.y))), "make MILE a plain float"),
        (lambda case, _: Case(0, x=sum((case.x, Road().length, case.y))), "make length a plain float"),
    ],
)
def test_a_sum_that_a_bool_or_a_subclass_would_make_less_exact_is_refused(
    function, reason, tmp_path, monkeypatch
):
    monkeypatch.setattr(functions, "SUM_IS_COMPENSATED", True)
    with pytest.raises(CompileError, match=reason):
        compiled(function, tmp_path)


def sums_with_a_start(case, _weight):
    floats = case.x, case.y, -case.x
    count = sum((Phase.FIRST, case.n), start=case.n > 0)
    return Case(0, n=count, x=sum(floats, start=-1), y=sum(floats, start=case.y))


def test_a_sum_may_start_at_a_float_or_a_constant_and_one_of_ints_anywhere(tmp_path, monkeypatch):
    monkeypatch.setattr(functions, "SUM_IS_COMPENSATED", True)
    call, _ = compiled(sums_with_a_start, tmp_path)
    assert call(Case(0, n=3, x=1e100, y=1.5)) == Case(0, n=5, x=1.5, y=3.0)
