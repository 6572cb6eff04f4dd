"""What a job reads of its tables besides their ids."""

import json
from collections.abc import Mapping, Sequence, Set
from functools import cached_property
from typing import Any

from .arguments import literal, survives_as_text
from .command import call
from .definition import Definition
from .inputs import EDGES, NO_PROPERTIES, VERTICES, PropertyNames, Role

WEIGHTED = {"--weighted", "--param=weighted=true"}
"""These make a built-in program use weights. `run` spells every option as a parameter."""
OF_SUBGRAPH = {"within", "within_column", "without", "without_column", "reverse", "distinct"}
"""A program keeps its parameters of these names, even if it is in a file."""


def property_names(program: Definition) -> PropertyNames:
    """Gives the columns that the program reads of each table."""
    return {
        VERTICES: program.vertex_properties.names if program.vertex_properties else [],
        EDGES: program.edge_properties.names[1:] if program.edge_properties else [],
    }


def kept_by_file(program: str, names: Set[str]) -> set[str]:
    """Gives the file's parameters among `OF_SUBGRAPH`. It asks only if a call has some of those `names`."""
    if names.isdisjoint(OF_SUBGRAPH):
        return set()
    return {name.replace("-", "_") for name in _about("run", program).get("keeps", ())}


def spelt_for_file(program: str, arguments: Mapping[str, object]) -> dict[str, object]:
    """Spells as literals the `arguments` that the file reads as such. It asks only if that could matter."""
    at_risk = {name for name, given in arguments.items() if not survives_as_text(given)}
    literals = at_risk & set(_about("run", program).get("literals", ())) if at_risk else ()
    return {name: literal(name, given) if name in literals else given for name, given in arguments.items()}


def _about(verb: str, program: str) -> dict[str, Any]:
    is_file = verb == "run" and program.endswith((".py", ".so", ".pickle"))
    return json.loads(call("ask", "program", "--", program)) if is_file else {}


class Needs:
    """Only the command can look into a program's file, which may mean compiling it, so it is asked late."""

    def __init__(self, words: Sequence[str], has_min_weight: bool, properties: PropertyNames) -> None:
        """`words` are those of `lockstep run` or `prepare`, as far as they choose the program."""
        self._words, self.has_min_weight, self._properties = words, has_min_weight, properties

    def weights(self) -> bool:
        verb, program, *options = self._words
        if self.has_min_weight or verb == "prepare" or program == "sssp":
            return True
        return bool(self._of_file.get("weights", not WEIGHTED.isdisjoint(options)))

    def properties(self, role: Role) -> Sequence[str]:
        if self._properties is NO_PROPERTIES:
            return self._of_file.get(role.argument, ())
        return self._properties.get(role, ())

    @cached_property
    def _of_file(self) -> dict[str, Any]:
        return _about(*self._words[:2])
