"""What is learnt of a program while it is compiled, but bears on code that was compiled before.

A pass goes by what was known at its start, and notes what it meets. The program is compiled until a pass
meets nothing new. Most programs have none of this, and take one pass.
"""

from collections.abc import Hashable
from dataclasses import dataclass, field, replace
from typing import Any

from .kinds import Origin


@dataclass
class Facts:
    changed: Origin = Origin(0)
    """Where the arrays may come from that the program writes to."""
    contents: dict[tuple[Hashable, int], Any] = field(default_factory=dict)
    """By the place that makes a collection: the type of its items or keys at 0, and of its values at 1."""
    same_as: dict[Hashable, Hashable] = field(default_factory=dict)
    """Collections that meet in one variable hold the same types. This leads to the place that has those."""

    def copy(self) -> "Facts":
        return replace(self, contents=dict(self.contents), same_as=dict(self.same_as))

    def root(self, place: Hashable) -> Hashable:
        while place in self.same_as:
            place = self.same_as[place]
        return place
