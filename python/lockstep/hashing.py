"""Guards `hash` on the workers, since the seed with which the submitter has hashed text cannot travel.

A table that was made with such hashes would miss every look-up. Numbers have the same hash everywhere.
"""

import sys
from numbers import Number
from types import FunctionType, ModuleType
from typing import Any

from .errors import UsageError
from .folds import Fold
from .surroundings import Surroundings

SMALL_BITS = 32
"""A smaller integer is taken for a setting, such as a number of buckets."""


def guard_steps(surroundings: Surroundings) -> list[tuple[Any, ...]]:
    """Gives the calls by which a worker guards the program's functions, if they need it."""
    functions = [it for it in surroundings.hashing if "hash" not in it.__globals__]
    if not functions or not sys.flags.hash_randomization:
        return []
    names = [name for name, it in surroundings.data() if may_have_hashes(it)]
    return [(guard, it, names[0]) for it in functions if names]


def may_have_hashes(datum: Any) -> bool:
    if isinstance(datum, int):
        return datum.bit_length() > SMALL_BITS
    if type(datum) in (tuple, list, set, frozenset, dict):
        items = [*datum, *datum.values()] if isinstance(datum, dict) else datum
        return not all(isinstance(it, str | float) for it in items)
    return not isinstance(datum, str | float | None | Fold | ModuleType) and not callable(datum)


def guard(function: FunctionType, name: str) -> None:
    def guarded(datum: Any) -> int:
        # A dictionary calls `__hash__` anew for its keys as it is loaded.
        if not is_of_numbers(datum) and sys._getframe(1).f_code.co_name != "__hash__":
            raise UsageError(
                f"`hash` of a {type(datum).__name__} differs from that in the process that made `{name}`; "
                "use zlib.crc32, or start that Python with PYTHONHASHSEED=0"
            )
        return hash(datum)

    function.__globals__["hash"] = guarded


def is_of_numbers(datum: Any) -> bool:
    return (
        all(map(is_of_numbers, datum)) if isinstance(datum, tuple | frozenset) else isinstance(datum, Number)
    )
