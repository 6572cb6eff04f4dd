"""What an interpreted program sees in place of string ids.

No worker has all the strings, so a program cannot have their text. But the engine looks up each string that
the program holds, in its code, its constants or its parameters. Such a vertex is a `NamedId`, which is that
string, and any other is a `NumberedId`, which equals none of them. So an id is found among those strings just
where its text would be. A vertex has one form throughout a job, since the two have different hashes.

A number refuses what would pass it off as its string: making text of it, and seeking a vertex's own among
strings that were not looked up. A program may still show it, by `print`, `logging`, `raise` and `assert`.
"""

import dis
import functools
import logging
import operator
import sys
from collections.abc import Callable, Iterator, Mapping, Set
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import pairwise
from numbers import Real
from types import CodeType, FrameType
from typing import Any, NoReturn

IS_A_NUMBER = (
    "among string ids a program sees a number for each, and not its text. Keep or send it as a VertexId, "
    "which is written as the string, and name a vertex by a parameter of that type. For the number, use int()"
)
IS_A_STRING = (
    "an id whose string the program holds is that string, and no number. Keep or send it as a VertexId. "
    "For its number, use int()"
)


class StringIds:
    def __init__(self, held: Set[str], numbers: Mapping[str, int]) -> None:
        """`numbers` has those of the `held` strings that are vertices, and may have others."""
        self.held, self.numbers = held, {it: numbers[it] for it in held if it in numbers}
        self.named = named = {number: NamedId(it, number) for it, number in self.numbers.items()}
        self.id_of: Callable[[int], Any] = (
            (lambda it: named.get(it) or NumberedId(it)) if named else NumberedId
        )


current: ContextVar[StringIds | None] = ContextVar("string_ids", default=None)


@contextmanager
def seeing(ids: StringIds | None) -> Iterator[None]:
    token = current.set(ids)
    try:
        yield
    finally:
        current.reset(token)


def id_of(number: int) -> Any:
    return ids.id_of(number) if (ids := current.get()) else NumberedId(number)


def number_of(text: str) -> int | str:
    """Gives `text` itself unless it is known to be a vertex."""
    if isinstance(text, NamedId):
        return text.number
    return ids.numbers.get(text, text) if (ids := current.get()) else text


def explain(error: Exception) -> None:
    """Python's own errors name only the class of an id."""
    if any(it.__name__ in str(error) for it in (NumberedId, OwnId)):
        error.add_note(IS_A_NUMBER)
    elif NamedId.__name__ in str(error):
        error.add_note(IS_A_STRING)


def comparing(compare: Callable[[Any, Any], bool]) -> Any:
    """The numbers are in the order of the strings."""

    def method(self: "NamedId", other: Any) -> bool:
        return compare(self.number if isinstance(other, Real) else str(self), other)

    return method


class NamedId(str):
    number: int

    def __new__(cls, text: str, number: int) -> "NamedId":
        self = super().__new__(cls, text)
        self.number = number
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        return id_of, (self.number,)

    def __int__(self) -> int:
        return self.number

    def _refuse(self, *_: Any) -> NoReturn:
        """A string would take this for something else than a number does."""
        raise TypeError(IS_A_STRING)

    __float__ = __add__ = __mod__ = __mul__ = __rmul__ = _refuse
    __hash__ = str.__hash__
    __eq__, __ne__ = comparing(operator.eq), comparing(operator.ne)
    __lt__, __le__ = comparing(operator.lt), comparing(operator.le)
    __gt__, __ge__ = comparing(operator.gt), comparing(operator.ge)


class NumberedId(int):
    __slots__ = ()

    def __reduce__(self) -> tuple[Any, ...]:
        return id_of, (int(self),)

    def __repr__(self) -> str:
        return f"#{int(self)}"

    def __str__(self) -> str:
        return self._shown(sys._getframe(1))

    def __format__(self, specification: str) -> str:
        return self._shown(sys._getframe(1))

    def _shown(self, caller: FrameType | None) -> str:
        """Only the frames within the program's call count."""
        while caller and caller.f_globals.get("__package__") != __package__:
            if is_showing(caller):
                return repr(self)
            caller = caller.f_back
        raise TypeError(IS_A_NUMBER)


class OwnId(NumberedId):
    """Only `vertex.id` checks what it is compared with, since that would slow every set of ids."""

    __slots__ = ()

    def __hash__(self) -> int:
        """A set tells an id nothing of its items, so this looks at the variable that the caller searches."""
        caller = sys._getframe(1)
        if name := searched_variables(caller.f_code).get(caller.f_lasti):
            searched = caller.f_locals.get(name, caller.f_globals.get(name))
            if isinstance(searched, set | frozenset | dict):
                check_looked_up(next(iter(searched), None))
        return int.__hash__(self)

    def __eq__(self, other: object) -> bool:
        check_looked_up(other)
        return int(self) == other

    def __ne__(self, other: object) -> bool:
        return not self == other


def check_looked_up(other: object) -> None:
    if isinstance(other, str | bytes) and not ((ids := current.get()) and other in ids.held):
        raise TypeError(f"{other!r} is not in the program's code, constants or parameters, and {IS_A_NUMBER}")


@functools.cache
def searched_variables(code: CodeType) -> dict[int, str]:
    """By the offset of each `in` that a variable follows, this is that variable."""
    return {
        step.offset: before.argval[-1] if isinstance(before.argval, tuple) else before.argval
        for before, step in pairwise(dis.get_instructions(code))
        if step.opname == "CONTAINS_OP"
        and before.opname.startswith(("LOAD_FAST", "LOAD_DEREF", "LOAD_GLOBAL"))
    }


def is_showing(frame: FrameType) -> bool:
    if frame.f_globals.get("__name__") == "traceback":
        return True
    for name in names_around(frame.f_code, frame.f_lineno):
        found: Any = frame.f_globals.get(name, name)
        if name in ("print", "raise") or found is logging or isinstance(found, logging.Logger):
            return True
    return False


@functools.cache
def names_around(code: CodeType, line: int) -> set[str]:
    """Gives the global that each call around this line begins with, and "raise" if the line is in one."""
    names, starts = set(), {}
    for step in dis.get_instructions(code):
        first, last, column, _ = step.positions or (None,) * 4
        if step.opname == "LOAD_GLOBAL":
            starts[first, column] = step.argval
        elif first and last and first <= line <= last:
            if step.opname == "RAISE_VARARGS":
                names.add("raise")
            elif step.opname.startswith("CALL") and (first, column) in starts:
                names.add(starts[first, column])
    return names
