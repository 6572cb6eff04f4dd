"""What a vertex program declares, in its decorator and in its signature."""

import inspect
import math
from collections.abc import Callable, Iterator, Mapping
from contextvars import Context
from dataclasses import dataclass
from enum import Enum
from typing import Any
from uuid import UUID

from .datatypes import DataType, datatype_of
from .errors import UsageError
from .folds import Fold, Max, Min, Sum
from .layout import FLOAT, ID, INT, WORDS, Layout, VertexId, Word
from .source import CompileError, Place

Function = Callable[..., Any]
COMBINERS: dict[Any, Callable[[Any], Fold[Any]]] = {sum: Sum, min: Min, max: Max}
NUMBERED = "source", "personalise"
"""Among string ids, a parameter of these names is a vertex even if it is declared as an int."""
ABSENT = {FLOAT: math.nan, INT: INT.least}
"""What the executor passes for a parameter that is None."""


def as_option(id: Any) -> Any:
    """An option has a binary id in hexadecimal."""
    return id.hex if isinstance(id, UUID) else id.hex() if isinstance(id, bytes) else id


class AscendingIds(frozenset[Any]):
    """A set that is looped over in the order in which a compiled program has it."""

    def __iter__(self) -> Iterator[Any]:
        return iter(sorted(super().__iter__(), key=lambda it: (type(it) is str, it)))


@dataclass(frozen=True)
class Parameter:
    """A number or a set of ids, which a compiled program can take too."""

    name: str
    word: Word
    is_set: bool
    default: Any
    """`inspect.Parameter.empty` if it is required."""

    @staticmethod
    def read(parameter: inspect.Parameter, hint: Any) -> "Parameter | ObjectParameter":
        name, default = parameter.name, parameter.default
        if parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD):
            raise TypeError(f"a program names each of its parameters, and takes no {parameter}")
        if hint is None and name == "source" and default is parameter.empty:
            hint = VertexId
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
        if hint is None:
            hint = type(default) if isinstance(default, str | Enum) else Any
        return ObjectParameter(name, datatype_of(hint), default)

    def convert(self, given: Any) -> Any:
        """Gives the value that the function receives, whether it is compiled or not."""
        from .arguments import values_of  # That imports pyarrow, which a worker does without.

        if given is None and self.default is None:
            return None
        values = values_of(self.name, given) if self.is_set else [given]
        try:
            values = [
                as_option(it)
                if self.is_vertex_among_strings() and isinstance(it, str | bytes | UUID)
                else self.word.convert(it)
                for it in values
            ]
        except (TypeError, OverflowError) as error:
            raise UsageError(f"`{self.name}`: {error}") from None
        if self.default is None and repr(values[0]) == repr(ABSENT[self.word]):
            raise UsageError(f"`{self.name}` cannot be {given}, which a compiled program would take for None")
        return AscendingIds(values) if self.is_set else values[0]

    def is_vertex_among_strings(self) -> bool:
        return self.word is ID or self.word is INT and self.name in NUMBERED


@dataclass(frozen=True)
class ObjectParameter:
    """A parameter of any other type. The function receives the caller's object, with the graph's ids."""

    name: str
    datatype: DataType
    default: Any

    def convert(self, given: Any) -> Any:
        """What holds ids becomes its declared type, so that they are in one order in every process."""
        try:
            return self.datatype.convert(given) if given is not None and self.datatype.has_ids() else given
        except (TypeError, OverflowError) as error:
            raise UsageError(f"`{self.name}`: {error}") from None

    def ids_in(self, given: Any) -> list[Any]:
        """Gives them as an option has them."""
        ids: list[Any] = []
        if given is not None and self.datatype.has_ids():
            self.datatype.renamed(self._pack(given), ids.append)
        return [*map(as_option, ids)]

    def with_ids(self, given: Any, ids: list[Any]) -> Any:
        """Puts `ids` in the place of those that `ids_in` gives."""
        unused, of = iter(ids), self.datatype
        return of.unpack(of.renamed(self._pack(given), lambda _: next(unused))) if ids else given

    def _pack(self, given: Any) -> Any:
        """Outside `ids_of_graph`, an id may be a string."""
        return Context().run(self.datatype.pack, given)


@dataclass(kw_only=True)
class Definition:
    """The compiler and the interpreter both work from this."""

    function: Function
    value_type: DataType
    message_type: DataType
    layouts: tuple[Layout, Layout] | str
    """These are of the value and the message, or else this says why those cannot be compiled."""
    parameters: list[Parameter]
    object_parameters: list[ObjectParameter]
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
        seed = next((it for it in self.all_parameters if it.name == "seed"), None)
        if seed is None or isinstance(seed, Parameter) and seed.word is INT and seed.default is not None:
            return seed
        raise CompileError(Place.of(self.function), "the `seed` of a program's random numbers is an int")

    @property
    def all_parameters(self) -> list[Parameter | ObjectParameter]:
        return [*self.parameters, *self.object_parameters]

    @property
    def value(self) -> Layout:
        return self._layouts()[0]

    @property
    def message(self) -> Layout:
        return self._layouts()[1]

    def _layouts(self) -> tuple[Layout, Layout]:
        if isinstance(self.layouts, str):
            raise CompileError(Place.of(self.function), self.layouts)
        return self.layouts

    def declared(self) -> dict[str, Any]:
        """Gives what the engine is told alike whether the program is compiled or not."""
        return {
            "name": self.name,
            "parallel_edges": self.parallel_edges.__name__ if self.parallel_edges else "keep",
            "vertex_properties": self.vertex_properties.describe() if self.vertex_properties else [],
            "edge_properties": self.edge_properties.describe()[1:] if self.edge_properties else [],
            "drops_unknown_ids": self.drops_unknown_ids,
        }

    def take(self, given: Mapping[str, Any]) -> dict[str, Any]:
        """Gives every parameter's value: the one given, as its declared type, or else its default."""
        if unknown := given.keys() - {parameter.name for parameter in self.all_parameters}:
            raise UsageError(f"{self.name} does not take {', '.join(sorted(unknown))}")
        taken = {}
        for parameter in self.all_parameters:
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
