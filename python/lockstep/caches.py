"""A worker's copy of a function under `functools.cache`, which notices a change to what it has returned.

All calls of one interpreter share that, so a change would make the answer depend on the workers. A dictionary
may gain entries, and any other object than a container may do as it likes: that is how a program keeps a
cache of its own.
"""

import collections
import functools
import io
import itertools
from types import FunctionType
from typing import Any

import numpy

from .surroundings import ContentPickler

MOST_WATCHED = 256
WATCHED = list | set | dict | bytearray | collections.deque | numpy.ndarray


def new_cached(parameters: dict[str, Any]) -> Any:
    """The function comes second, since it may call its own cache."""
    results = Results()
    cached: Any = functools.lru_cache(**parameters)(
        lambda *given, **named: results.add(cached.__wrapped__(*given, **named))
    )
    cached.have_results_changed = results.have_changed
    return cached


def fill_cached(cached: Any, function: FunctionType) -> None:
    functools.update_wrapper(cached, function)


class Results:
    def __init__(self) -> None:
        self._latest: collections.deque[tuple[Any, int, bytes]] = collections.deque()
        """Each has a result, its first length, and the hash of its first content."""
        self._has_changed = False
        self._private_names: dict[type, set[str]] = {}

    def add(self, result: Any) -> Any:
        for part in result if isinstance(result, tuple) else [result]:
            if isinstance(part, WATCHED):
                length = len(part) if isinstance(part, dict) else 0
                self._latest.append((part, length, self._hash(part, length)))
        while len(self._latest) > MOST_WATCHED:
            self._has_changed |= self._differs(*self._latest.popleft())
        return result

    def have_changed(self) -> bool:
        return self._has_changed or any(itertools.starmap(self._differs, self._latest))

    def _differs(self, result: Any, length: int, first: bytes) -> bool:
        return self._hash(result, length) != first

    def _hash(self, result: Any, length: int) -> bytes:
        content = [*itertools.islice(result.items(), length)] if isinstance(result, dict) else result
        return ContentPickler(io.BytesIO(), self._private_names, {}).hash(content)
