"""Where a program's functions were written, so that a refusal or a failure can point at the line."""

import linecache
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .errors import UsageError

DEFINED_AGAIN = "; that class has been defined again since the program was, so define the program again too"


@dataclass(frozen=True)
class Place:
    file: str
    line: int

    @staticmethod
    def of(function: Callable[..., Any]) -> "Place":
        return Place(function.__code__.co_filename, function.__code__.co_firstlineno)

    def __str__(self) -> str:
        """Without the folder, as this is compiled into libraries, whose bytes must not depend on it."""
        return f"{Path(self.file).name}, line {self.line}"


class CompileError(UsageError):
    """A program is refused, or cannot be compiled although it must be. Nothing was submitted."""

    def __init__(self, place: Place, reason: str) -> None:
        self.file, self.line, self.reason = place.file, place.line, reason
        text = linecache.getline(place.file, place.line).strip()
        super().__init__(f"{place.file}, line {place.line}: {reason}" + (f"\n    {text}" if text else ""))


class LastingError(CompileError):
    """The interpreter would refuse the program too."""
