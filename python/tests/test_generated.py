"""Seeded programs that share and change arrays, and mix NumPy's numbers with Python's, agree with Python.

For a long run, give this file the first seed and the one after the last: `test_generated.py 0 800`.
"""

import random
import re
import sys
import tempfile
from collections import Counter
from pathlib import Path

import pytest
from test_language import Case
from traces import outcomes

from lockstep import CompileError

SEEDS = 8
HELPERS = """
from typing import NamedTuple

HALF, SEVEN, STEP = numpy.float64(0.5), numpy.int64(7), numpy.array([0.5, -2.0])

class Both(NamedTuple):
    one: object
    other: object

class layers:
    @staticmethod
    def aggregate(total, more):
        total += more
        return total

def choose(flag, one, other):
    return one if flag else other

def bump(array):
    array[0] += 1
    return array[1]

def first_row(array):
    return numpy.outer(array, STEP)[0]
"""
START = """\
def function(case, _):
    u, v, w = numpy.array([case.x, case.y]), numpy.ones(2), STEP * 2
    p, q, m = numpy.array([case.n, 3]), numpy.full(2, SEVEN), numpy.eye(2)
    s, t, k, f, both, maybe = case.x, case.n, case.n, case.n > 0, Both(v, u), None
    if f: maybe = w
"""
FORMS = {
    # A name of a vector of floats, and a vector of floats that may have other names.
    "U": "u  v  w",
    "V": """$U  $U  m[0]  m[$X]  both.one  both[1]  ($V if $B else $V)  ($V, $V)[$X]  choose($B, $V, $V)
        layers.aggregate($V, $R)  ($U if maybe is None else maybe)  $V.copy()  ($V + $R)  ($N - $V)  (-$V)
        (+$V)  ($V / 2)  numpy.array($V)  first_row($V)  numpy.array([$N, 0.25])  (STEP * 2)  sum(($V, $V))
        sum((row for row in m if $B), start=$V)  sum(layers.aggregate($U, row) for row in m)
        sum([choose(f, row, $U) for row in m], start=$U)""",
    # What is only read.
    "R": "$U  STEP  $V  $N  $P",
    # A vector of ints, and a position in a vector.
    "P": "p  q  ($P + $P)  ($P * 6364136223846793005 % 11)  ($P // $K)  choose($B, $P, $P)",
    "X": "0  -1  int($B)  ($K % 2)",
    # An int, a bool and any number, each of which may be NumPy's.
    "K": """k  SEVEN  3  case.n  $P[$X]  $P.sum()  ($K + $B)  ($K * $K % 9)  ($K // $K)  (-$K)  max($K, $K)
        ($K if $B else $K)  numpy.minimum($K, $K)  ($K & $K)  ($K >> 1)  numpy.array([$B, $B]).sum()""",
    "B": """f  (s > 0)  ($N < $N)  ($N == $N)  ($K < t <= $N)  (not $N)  ($B & $B)  ($B ^ $B)  ($B or $B)
        (($N, $N) < ($N, $N))  ($N in $V)  (~($V[0] > $N))  any(it > $N for it in $V)""",
    "N": """s  t  HALF  1.5  $K  $V[$X]  m[$X, $X]  bump($V)  $V.sum()  numpy.mean($V)  ($N + $N)  ($N - $K)
        ($B + $B)  ($B * $N)  ($N / 2)  ($N // 2)  ($N % $K)  abs($N)  ($N if $B else $B)  min($N, $N)
        float($N)  sum($V)  sum([$N, $N])  ($N or $N)  {0: $N, 1: $N}[int($B)]  Counter({1: $N})[1]
        numpy.array([$N, $N])[$X]  numpy.sum(sum(row for row in m if $B))""",
}
"""Two spaces part the forms. The first two of each letter lead to no further ones, except for a name."""
STATEMENTS = """$U = $V  $U = $U = $V  $U, $U = $V, $V  $U += $R  $U -= $R  $U *= 0.5  $V[$X] = $N  m *= -1
    $U[int(u[0] > 1)] += $N  m[$X] = $R  m[0] += $R  m[0], m[1] = m[1], m[0]  m = numpy.array([$V, $V])
    (both.one if u[0] > 1 else w)[0] -= bump($V)  both = Both($V, $V)  both = both._replace(one=$V)
    maybe = $V if $B else None  layers.aggregate($V, $R)  p = $P  q += $P  p[$X] = $K  s = $N  t += $N  k = $K
    f = $B  z = $N; z += $V; $U = z; z *= 2  show($N)  show(~$B)  show($N / $V[0])  show($V)"""
BLOCKS = "if $B:  for _ in range($K % 3):  for $U in m:  for $U in ($V, $V):"


def choose(draw: random.Random, forms: str, first: int | None = None) -> str:
    return draw.choice(re.split(r"\s\s+", forms)[:first])


def fill(draw: random.Random, form: str, depth: int) -> str:
    first, *rest = form.split("$")
    for part in rest:
        inner = choose(draw, FORMS[part[0]], None if depth > 0 or part[0] == "U" else 2)
        first += fill(draw, inner, depth - draw.randint(1, 2)) + part[1:]
    return first


def statements(draw: random.Random, count: int, level: int) -> list[str]:
    lines, indent = [], "    " * level
    for _ in range(count):
        if level < 3 and draw.random() < 0.2:
            lines += [indent + fill(draw, choose(draw, BLOCKS), 1), *statements(draw, 2, level + 1)]
        else:
            lines.append(indent + fill(draw, choose(draw, STATEMENTS), 3))
    return lines


def outcomes_of(seed: int, folder: Path) -> Counter[str]:
    draw = random.Random(seed)
    end = ["    show((u, v, w, p, q, m, s, t, k, f, both))", "    return case\n"]
    source = HELPERS + START + "\n".join([*statements(draw, 8, 1), *end])
    reals = [0.0, 0.5, -2.5, 3.0, 7.0]
    cases = [Case(0, 0, draw.randint(-4, 9), draw.choice(reals), draw.choice(reals)) for _ in range(40)]
    return Counter(outcome for _, outcome in outcomes(source, cases, folder))


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_generated_program_means_what_it_does_in_python(seed: int, tmp_path: Path) -> None:
    assert {"agrees"} <= outcomes_of(seed, tmp_path).keys() <= {"agrees", "raises"}


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        with tempfile.TemporaryDirectory() as folder:
            try:
                print(seed, dict(outcomes_of(seed, Path(folder))), flush=True)
            except (CompileError, AssertionError) as error:
                print(seed, type(error).__name__, error, flush=True)
