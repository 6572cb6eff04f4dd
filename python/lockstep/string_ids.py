"""The numbers that an interpreted program sees in place of string ids.

No worker has all the strings, so a program cannot have their text. These numbers refuse what would pass
one off as its string: making text of it, and comparing a vertex's own with text. A program may still show
them to its user, by `print`, `logging`, `raise` and `assert`.
"""

import dis
import functools
import logging
import sys
from types import CodeType, FrameType
from typing import Any

IS_A_NUMBER = (
    "among string ids a program sees a number for each, and not its text. Keep or send it as a VertexId, "
    "which is written as the string, and name a vertex by a parameter of that type. For the number, use int()"
)


class NumberedId(int):
    __slots__ = ()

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
    __hash__ = int.__hash__

    def __eq__(self, other: object) -> bool:
        if isinstance(other, str | bytes):
            raise TypeError(IS_A_NUMBER)
        return int(self) == other

    def __ne__(self, other: object) -> bool:
        return not self == other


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
