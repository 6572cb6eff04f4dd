"""The decorator that makes a function a vertex program, and what it reads from the function's signature."""

import inspect
import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from .arguments import values_of
from .errors import UsageError
from .folds import Fold, Max, Min, Sum
from .inputs import EDGES, VERTICES, PropertyNames
from .layout import FLOAT, ID, INT, WORDS, Layout, VertexId, Word
from .source import CompileError, Place

Function = Callable[..., Any]
COMBINERS: dict[Any, Callable[[Any], Fold[Any]]] = {sum: Sum, min: Min, max: Max}
ABSENT = {FLOAT: math.nan, INT: INT.least}
"""What the executor passes for a parameter that is None."""


class AscendingIds(frozenset[Any]):
    """A set that is looped over in the order in which a compiled program has it."""

    def __iter__(self) -> Iterator[Any]:
        return iter(sorted(super().__iter__(), key=lambda it: (isinstance(it, str), it)))


@dataclass(frozen=True)
class Parameter:
    name: str
    word: Word
    is_set: bool
    default: Any
    """`inspect.Parameter.empty` if it is required."""

    @staticmethod
    def read(parameter: inspect.Parameter, hint: Any) -> "Parameter":
        name, default = parameter.name, parameter.default
        if hint in (set[VertexId], frozenset[VertexId]) and default is parameter.empty:
            return Parameter(name, WORDS[VertexId], True, default)
        if default is None:
            optional = {int | None: int, float | None: float}
            if hint in optional:
                return Parameter(name, WORDS[optional[hint]], False, None)
        elif word := WORDS.get(hint or type(default)):
            return Parameter(
                name, word, False, default if default is parameter.empty else word.convert(default)
            )
        raise TypeError(
            f"parameter {name} needs a type or a default that is float, int, bool or VertexId. It may "
            "also be `float | None = None`, `int | None = None`, or `set[VertexId]` without a default"
        )

    def convert(self, given: Any) -> Any:
        """Gives the value that the function receives, whether it is compiled or not."""
        if given is None and self.default is None:
            return None
        values = values_of(self.name, given) if self.is_set else [given]
        try:
            # Only the engine knows the number that stands for a string id.
            values = [
                it if self.word is ID and isinstance(it, str) else self.word.convert(it) for it in values
            ]
        except (TypeError, OverflowError) as error:
            raise UsageError(f"`{self.name}`: {error}") from None
        if self.default is None and repr(values[0]) == repr(ABSENT[self.word]):
            raise UsageError(f"`{self.name}` cannot be {given}, which a compiled program would take for None")
        return AscendingIds(values) if self.is_set else values[0]


@dataclass(kw_only=True)
class Definition:
    """What a program declares. The compiler and the uncompiled runner both work from this."""

    function: Function
    value: Layout
    message: Layout
    parameters: list[Parameter]
    combiner: Fold[Any] | None
    undirected: bool
    vertex_properties: Layout | None
    edge_properties: Layout | None
    along_edge: Function | None
    non_negative_weights: bool
    priority: Function | None
    is_superseded: Function | None
    drops_unknown_ids: bool
    master: Function | None
    parallel_edges: Function | None
    expand: Function | None
    check: Function | None
    relative_error: float | Function | None
    teleport: float | Function | None
    lumps_sinks_until: int | Function | None

    @property
    def name(self) -> str:
        return self.function.__name__

    @property
    def seed(self) -> Parameter | None:
        """The parameter from which its random numbers start. Without one they start from 0."""
        seed = next((it for it in self.parameters if it.name == "seed"), None)
        if seed and (seed.word is not INT or seed.default is None):
            raise CompileError(Place.of(self.function), "the `seed` of a program's random numbers is an int")
        return seed

    @property
    def property_names(self) -> PropertyNames:
        """The columns that it reads of each table."""
        return {
            VERTICES: self.vertex_properties.names if self.vertex_properties else [],
            EDGES: self.edge_properties.names[1:] if self.edge_properties else [],
        }

    def take(self, given: Mapping[str, Any]) -> dict[str, Any]:
        """Gives every parameter's value: the one given, as its declared type, or else its default."""
        if unknown := given.keys() - {parameter.name for parameter in self.parameters}:
            raise UsageError(f"{self.name} does not take {', '.join(sorted(unknown))}")
        taken = {}
        for parameter in self.parameters:
            if (argument := given.get(parameter.name, parameter.default)) is inspect.Parameter.empty:
                raise UsageError(f"{self.name} needs {parameter.name}")
            taken[parameter.name] = parameter.convert(argument)
        return taken

    @staticmethod
    def named_by(function: Function, parameters: Mapping[str, Any]) -> dict[str, Any]:
        """Those of the parameters that one of the program's other functions asks for."""
        return {
            name: parameters[name] for name in inspect.signature(function).parameters if name in parameters
        }
