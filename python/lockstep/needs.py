"""What a job reads of its tables besides their ids."""

import json
from collections.abc import Sequence
from functools import cached_property
from typing import Any

from .command import call
from .definition import Definition
from .inputs import EDGES, NO_PROPERTIES, VERTICES, PropertyNames, Role

WEIGHTED = {"--weighted", "--param=weighted=true"}
"""These make a built-in program use weights. `run` spells every option as a parameter."""


def property_names(program: Definition) -> PropertyNames:
    """Gives the columns that the program reads of each table."""
    return {
        VERTICES: program.vertex_properties.names if program.vertex_properties else [],
        EDGES: program.edge_properties.names[1:] if program.edge_properties else [],
    }


class Needs:
    """Only the command can look into a program's file, which may mean compiling it, so it is asked late."""

    def __init__(self, words: Sequence[str], has_min_weight: bool, properties: PropertyNames) -> None:
        """`words` are those of `lockstep run` or `prepare`, as far as they choose the program."""
        self._words, self._has_min_weight, self._properties = words, has_min_weight, properties

    def weights(self) -> bool:
        verb, program, *options = self._words
        if self._has_min_weight or verb == "prepare" or program == "sssp":
            return True
        return bool(self._of_file.get("weights", not WEIGHTED.isdisjoint(options)))

    def properties(self, role: Role) -> Sequence[str]:
        if self._properties is NO_PROPERTIES:
            return self._of_file.get(role.argument, ())
        return self._properties.get(role, ())

    @cached_property
    def _of_file(self) -> dict[str, Any]:
        verb, program, *_ = self._words
        is_file = verb == "run" and program.endswith((".py", ".so", ".pickle"))
        return json.loads(call("ask", "program", "--", program)) if is_file else {}
