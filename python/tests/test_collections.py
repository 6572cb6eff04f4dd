"""Compiled lists, sets, dictionaries and arrays do what Python's and NumPy's do."""

import math
from collections import Counter

import numpy
import pytest
from test_language import ALLOCATED, Case, Pair, assert_agrees, compiled
from traces import REFERENCES, traced

from lockstep import CompileError

MIXING = numpy.array([[0.5, -1.0, 2.0], [3.0, 0.25, 1.0], [-2.0, 4.0, 0.0]])
ORIGIN = Pair(0.0)
MASKED = numpy.ma.array([1.0, 2.0], mask=[True, False])


def cases(count):
    numbers = [(0, 0.5, 2.0), (1, -0.0, 0.0), (3, -2.5, 3.0), (70, 8.0, -1.0), (-2, 1.0, 1.0)]
    return [Case(which, 2**64 - 1, *it) for which in range(count) for it in numbers]


def digest(numbers):
    total = 0
    for number in numbers:
        total = (total * 31 + number) % 2**61
    return total


def push(items, item):
    items.append(item)


def on_lists(c, _):
    squares = [(k * k) % 17 for k in range(c.n)]
    if c.which == 0:
        alias = squares
        push(alias, c.id)
        squares[0] += 5
        return c._replace(n=digest(squares) + len(alias) + (c.id in squares) + (99 in squares))
    if c.which == 1:
        return c._replace(n=digest(sorted(squares)) - digest(sorted((k % 5 for k in squares), reverse=True)))
    if c.which == 2:
        return c._replace(n=squares[-3] + squares.pop() + len(squares))
    if c.which == 3:
        pairs = [Pair(c.x * k, -k) for k in squares] if squares else [Pair(c.y)]
        pairs.sort(reverse=c.n > 5)
        return c._replace(x=pairs[0].first, n=pairs[-1].second)
    if c.which == 4:
        frontier, seen = [1], 0
        while frontier and seen < c.n:
            later = []
            for k in frontier:
                later.append(2 * k)
                later.append(2 * k + 1)
            frontier, seen = later, seen + len(frontier)
        return c._replace(n=digest(frontier))
    mixed = [1, c.x, c.y, 0]
    mixed.sort()
    return c._replace(x=mixed[1], y=mixed[2], n=(not squares) + len(list(range(c.n))))


def test_lists(tmp_path):
    assert_agrees(on_lists, tmp_path, cases(6))


def on_tables(c, _):
    keys = [(k * k * 2**40) % 37 - 5 for k in range(c.n * 9)]
    if c.which == 0:
        seen = set(keys)
        seen.add(c.id)
        seen.add(c.id - 2**64)
        return c._replace(
            n=digest(sorted(seen)) + sum(k in seen for k in range(-9, 40)) + sum({k % 3 for k in keys})
        )
    if c.which == 1:
        counts = {}
        for key in keys:
            counts[key] = counts.get(key, 0) + 1
        return c._replace(n=digest([key * count for key, count in counts.items()]) + sum(counts.values()))
    if c.which == 2:
        count, key = max(((count, -key) for key, count in Counter(keys).items()), default=(0, 0))
        return c._replace(n=100 * count + key + Counter(keys)[1000])
    if c.which == 3:
        weights = {(key, key % 2): key * c.x for key in keys}
        weights[-5, 1] += 0.5
        return c._replace(x=weights[-5, 1], n=len(weights) + (weights.get((7, 7)) is None))
    return c._replace(
        n=len({c.x, c.y, 0, 1}) + 10 * (3 in {c.y: 1}) + 100 * len({k << 20 for k in range(c.n * 50)})
    )


def test_sets_and_dictionaries(tmp_path):
    assert_agrees(on_tables, tmp_path, cases(5))


def double(array):
    array *= 2
    return array


def sum_of_doublings(array):
    return sum([double(array) for _ in range(3)])


def on_arrays(c, _):
    """All numbers are exact, so the order in which NumPy adds does not show."""
    vector = numpy.array([c.x, c.y, 1.0])
    if c.which == 0:
        product = MIXING @ numpy.outer(vector, -vector + 1) @ vector / 4
        return c._replace(x=product.sum() + 0.0, y=vector @ product + abs(product).max(), n=len(product))
    if c.which == 1:
        alias, copy, matrix = vector, vector.copy(), numpy.eye(3)
        alias += 1
        row = matrix[1]
        row[c.n] = 7
        matrix[2] = double(vector)
        return c._replace(x=vector[0] + copy[0], y=matrix[1, 0] + matrix[1][1] + matrix.sum())
    if c.which == 2:
        before, now = numpy.zeros(2), numpy.ones(2)
        for _ in range(min(c.n, 40)):
            before, now = now, before + now
        return c._replace(x=before[0], y=now[1])
    if c.which == 3:
        ids = numpy.array([k * c.n for k in range(4)])
        ids[1] += 2
        return c._replace(n=int((ids * 3 - 1).sum()) + (2 in ids), x=numpy.maximum(vector, 0.75).min())
    if c.which == 4:
        total = sum((vector * k for k in range(c.n)), start=numpy.full(3, 0.5))
        return c._replace(
            x=sum(float(it) for it in total), y=numpy.sqrt(numpy.minimum(total**2, 64.0)).mean()
        )
    if c.which == 5:
        own = double(MIXING.copy())
        return c._replace(x=MIXING.dot(vector)[0] + MIXING.sum(), y=ORIGIN._replace(first=own.max()).first)
    solution = numpy.linalg.solve(MIXING * c.x, vector)
    return c._replace(n=round(1e6 * numpy.linalg.norm(solution)), x=round(1e6 * solution[1]) + 0.0)


def test_arrays(tmp_path):
    assert_agrees(on_arrays, tmp_path, cases(7))


def last_digit(number):
    return number % 10


def by_keys(c, _):
    squares = [(k * k) % 17 for k in range(c.n)]
    counts = Counter(k % 5 for k in squares)
    if c.which == 0:
        numbers = [
            nth * k + j for nth, (k, j) in enumerate(zip(squares, range(9, 40), strict=False), start=c.n)
        ]
        return c._replace(n=digest(numbers), x=sum(nth * x for nth, x in enumerate((c.x, c.y))))
    if c.which == 1:
        for one, other in zip(squares, MIXING[0], strict=True):
            c = c._replace(x=c.x + one * other)
    if c.which == 2:
        return c._replace(n=max(counts, key=counts.get) * 100 + min(squares, key=lambda k: (k - c.y) ** 2))
    if c.which == 3:
        least = min((k + 1 for k in squares), key=last_digit, default=-1)
        return c._replace(n=least * 100 + max([k + 2 for k in squares], default=5, key=lambda k: (k % 3, -k)))
    if c.which == 4:
        upwards = digest(sorted(squares, key=lambda k: k % 4 * c.x))
        return c._replace(n=upwards - digest(sorted(squares, reverse=c.n > 2, key=last_digit)))
    if c.which == 5:
        alias = squares
        squares.sort(key=lambda k: counts[k % 5], reverse=True)
        return c._replace(n=digest(alias))
    if c.which == 6:
        return c._replace(n=digest([k * 100 + n for k, n in counts.most_common()]))
    if c.which == 7:
        return c._replace(n=digest([k * 100 + n for k, n in counts.most_common(int(c.y))]))
    return c


def test_zip_enumerate_keys_and_the_commonest(tmp_path):
    assert_agrees(by_keys, tmp_path, cases(8))


def by_keys_that_loop(c, _):
    squares = [(k * k) % 17 for k in range(c.n)]
    if c.which == 0:
        return c._replace(n=min(squares, key=lambda k: sum(k * j for j in range(4)) % 5, default=3))
    if c.which == 1:
        return c._replace(n=digest(sorted(squares, key=lambda k: len([j for j in squares if j < k % 7]))))
    if c.which == 2:
        return c._replace(n=digest(sorted(squares, key=lambda k: k % 2 or 1 < k % 5 < 4 and -k)))
    return c._replace(n=max(squares, key=lambda k: max((j - k for j in range(9)), key=abs), default=3))


def test_a_key_may_have_loops_of_its_own(tmp_path):
    assert_agrees(by_keys_that_loop, tmp_path, cases(4))


def accumulates(c, _):
    total = numpy.zeros((8, 8))
    for k in range(c.n):
        step = numpy.ones(8) * k
        total += numpy.outer(step, step)
        total = double(sum((total, total))) / 4
    return c._replace(x=total[7, 7], y=math.copysign(1, (-total / 0)[0, 0]))


def test_arrays_in_a_loop_take_no_memory_that_lasts_for_the_call(tmp_path):
    call, _ = traced(accumulates, tmp_path)
    ALLOCATED.clear()
    REFERENCES.value = 0
    assert call(Case(0, n=1000)) == Case(0, n=1000, x=sum(k * k for k in range(1000)), y=-1)
    assert REFERENCES.value == 0
    assert not ALLOCATED


@pytest.mark.parametrize(
    ("function", "reason"),
    [
        (lambda c, _: c._replace(x=(numpy.ones(2) + numpy.ones(3))[0]), "shapes .* differ"),
        (lambda c, _: c._replace(x=numpy.ones(c.n)[0]), "one or two constants"),
        (lambda c, _: c._replace(x=numpy.array([k for k in range(c.n) if k])[0]), "length must be known"),
        (lambda c, _: c._replace(n=numpy.ones(2) > 0), "expected a number"),
        (lambda c, _: c._replace(n=len([[c.n]])), "holds numbers and tuples, not list"),
        (lambda c, _: c._replace(n=len([c.n, (1, 2)])), "would hold both int and tuple"),
        (lambda c, _: c._replace(n=len(zip(MIXING, strict=True))), "zip cannot be called like this"),
        (lambda c, _: c._replace(n=max((c for c in (1, 2)), key=lambda k: c.n)), "one name for two"),
        (lambda c, _: c._replace(n={1: 2}.most_common()[0][0]), "expected a Counter"),
        (lambda c, _: c._replace(n=[][c.n]), "nothing is ever put in this list"),
        (lambda c, _: c._replace(n=set(range(c.n))[0]), "set cannot be indexed"),
        (lambda c, _: c._replace(x=numpy.ones(2)[c.n > 0]), "takes a bool in brackets for a mask"),
        (lambda c, _: c._replace(x=MIXING[True, 0]), "takes a bool in brackets for a mask"),
        (lambda c, _: c._replace(x=numpy.exp(c.n > 0)), "not for NumPy's bools"),
        (lambda c, _: c._replace(x=double(MIXING[0])[0]), "changes an array from outside"),
        (lambda c, _: c._replace(x=MASKED[0]), "or a plain array"),
        (lambda c, _: c._replace(x=sum_of_doublings(numpy.ones(2))[0]), "summed from a list"),
        (lambda c, _: c._replace(x=numpy.linalg.solve(MIXING, numpy.ones(2))[0]), "as long as the right"),
    ],
)
def test_what_would_mean_something_else_is_refused(function, reason, tmp_path):
    with pytest.raises(CompileError, match=reason):
        compiled(function, tmp_path)


@pytest.mark.parametrize(
    ("function", "reason"),
    [
        (lambda c, _: c._replace(x=double(MIXING if c.n else MIXING * 1)[0, 0]), "an array from outside"),
        (lambda c, _: c._replace(x=numpy.ones(2)[c.n > 0 or c.n]), "for a mask"),
        (lambda c, _: c._replace(x=sorted([3.0, c.x, 1.0])[1]), "a NaN has no place"),
        (lambda c, _: c._replace(n=sorted([(1, 3.0), (0, 1.0), (1, c.x)])[1][0]), "a NaN has no place"),
        (lambda c, _: c._replace(x=sum(row for row in MIXING if not c.n)[0]), "the `sum` of no arrays"),
    ],
)
def test_what_only_sometimes_means_something_else_fails_then(function, reason: str, tmp_path):
    call, call_plain = compiled(function, tmp_path)
    assert call(Case(0)) == call_plain(Case(0))
    assert reason in call(Case(0, n=1, x=math.nan))


def test_a_failure_shows_all_digits_of_an_int_that_might_have_been_a_float(tmp_path):
    def complains(c, _):
        assert c.which, f"{numpy.array([c.id, c.n])[0]}, {max(c.id, c.x)} and {min(c.id, c.x)}"
        return c

    call, _ = compiled(complains, tmp_path)
    assert f"{2**60 + 1}, {2**60 + 1} and 0.5" in call(Case(0, id=2**60 + 1, x=0.5))
