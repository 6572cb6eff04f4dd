"""Functions of Python's and NumPy's that are written out here, to be compiled with the program."""

from typing import Any

import numpy


def sort(items: Any, /, *, reverse: bool = False) -> None:
    """A merge sort from the bottom up, which is stable as Python's is."""
    count, width = len(items), 1
    source, target = items, items.copy()
    while width < count:
        for start in range(0, count, 2 * width):
            middle, end = min(start + width, count), min(start + 2 * width, count)
            left, right = start, middle
            for place in range(start, end):
                takes_right = left == middle
                if left < middle and right < end:
                    takes_right = source[left] < source[right] if reverse else source[right] < source[left]
                    if not (source[left] <= source[right] or source[right] < source[left]):
                        raise ValueError("a NaN has no place in a sorted list; leave it out with math.isnan")
                if takes_right:
                    target[place], right = source[right], right + 1
                else:
                    target[place], left = source[left], left + 1
        source, target, width = target, source, 2 * width
    for place in range(count):
        items[place] = source[place]


def solve_in_place(rows: Any, solution: Any, /) -> Any:
    """Gaussian elimination with partial pivoting. The `solution` starts as the right side."""
    size = len(solution)
    for step in range(size):
        pivot = step
        for row in range(step + 1, size):
            if abs(rows[row, step]) > abs(rows[pivot, step]):
                pivot = row
        if rows[pivot, step] == 0:
            raise numpy.linalg.LinAlgError("Singular matrix")
        rows[step], rows[pivot] = rows[pivot].copy(), rows[step].copy()
        solution[step], solution[pivot] = solution[pivot].copy(), solution[step].copy()
        for row in range(step + 1, size):
            factor = rows[row, step] / rows[step, step]
            rows[row] -= factor * rows[step]
            solution[row] -= factor * solution[step]
    for step in range(size - 1, -1, -1):
        solution[step] /= rows[step, step]
        for row in range(step):
            solution[row] -= rows[row, step] * solution[step]
    return solution


LIST_METHODS = {"sort": sort}
