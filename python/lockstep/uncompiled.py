"""Runs a program as plain Python, one vertex after another in order of id: for print, pdb and unit tests.

Whatever is kept or sent is converted to its declared type, as compiled code does. So the two agree, but for
the order of a vertex's messages and edges, and the rounding that follows from it.
"""

import inspect
from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any

from .errors import UsageError
from .folds import Fold
from .layout import ID
from .vertex import Edge

if TYPE_CHECKING:
    from .definition import Program


class Job:
    def __init__(self, program: "Program", edges: Iterable[Sequence[Any]], vertices: Iterable[int]) -> None:
        self.program = program
        self.edges: dict[int, list[Edge]] = {ID.convert(vertex): [] for vertex in vertices}
        for edge in edges:
            source, target = ID.convert(edge[0]), ID.convert(edge[1])
            weight = float(edge[2]) if len(edge) > 2 else 1.0
            if program.non_negative_weights and weight < 0:
                raise UsageError(f"the edge from {source} to {target} has the negative weight {weight}")
            self.edges.setdefault(source, []).append(Edge(target, weight))
            self.edges.setdefault(target, [])
            if program.undirected:
                self.edges[target].append(Edge(source, weight))
        self.values = {vertex: program.value.zero() for vertex in sorted(self.edges)}
        self.awake = set(self.edges)
        self.superstep = 0
        self.sent: dict[int, list[Any]] = {}
        self.aggregates: dict[Fold[Any], Any] = {}
        self.aggregated: dict[Fold[Any], Any] = {}

    def run(self, given: dict[str, Any]) -> dict[int, Any]:
        parameters = self.take_parameters(dict(given))
        while self.awake or self.sent:
            received, self.sent = self.sent, {}
            self.aggregated, self.aggregates = self.aggregates, {}
            self.awake.update(received)
            for vertex in sorted(self.awake):
                try:
                    self.program.function(
                        PlainVertex(self, vertex), iter(received.get(vertex, ())), **parameters
                    )
                except Exception as error:
                    error.add_note(f"in superstep {self.superstep}, at vertex {vertex}")
                    raise
            self.superstep += 1
        return self.values

    def take_parameters(self, given: dict[str, Any]) -> dict[str, Any]:
        taken = {}
        for parameter in self.program.parameters:
            argument = given.pop(parameter.name, parameter.default)
            if argument is inspect.Parameter.empty:
                raise UsageError(f"{self.program.name} needs {parameter.name}")
            taken[parameter.name] = argument = parameter.convert(argument)
            if parameter.word is ID:
                for vertex in argument if parameter.is_set else [argument]:
                    if vertex not in self.values:
                        raise UsageError(f"{parameter.name}: the graph has no vertex {vertex}")
        if given:
            raise UsageError(f"{self.program.name} does not take {', '.join(given)}")
        return taken


class PlainVertex:
    """A `Vertex` for the length of one call."""

    __slots__ = ("_job", "edges", "id", "out_degree", "superstep", "vertex_count")

    def __init__(self, job: Job, vertex: int) -> None:
        self._job, self.id, self.superstep = job, vertex, job.superstep
        self.edges = tuple(job.edges[vertex])
        self.out_degree, self.vertex_count = len(self.edges), len(job.values)

    def __repr__(self) -> str:
        return f"Vertex(id={self.id}, superstep={self.superstep}, value={self.value})"

    @property
    def value(self) -> Any:
        return self._job.values[self.id]

    @value.setter
    def value(self, value: Any) -> None:
        self._job.values[self.id] = self._job.program.value.convert(value)

    def send_to_neighbours(self, message: Any) -> None:
        program = self._job.program
        message = program.message.convert(message)
        for target, weight in self.edges:
            self.send(target, program.along_edge(message, weight) if program.along_edge else message)

    def send(self, to: int, message: Any) -> None:
        program = self._job.program
        if ID.convert(to) not in self._job.values:
            raise LookupError(f"a message was sent to {to}, which is no vertex")
        inbox = self._job.sent.setdefault(to, [])
        if inbox and program.combiner:
            inbox[0] = program.combiner.merge(inbox[0], message)
        else:
            inbox.append(program.message.convert(message))

    def aggregate(self, aggregator: Fold[Any], item: Any) -> None:
        aggregates = self._job.aggregates
        aggregates[aggregator] = aggregator.merge(aggregates.get(aggregator, aggregator.identity), item)

    def aggregated(self, aggregator: Fold[Any]) -> Any:
        return self._job.aggregated.get(aggregator, aggregator.identity)

    def vote_to_halt(self) -> None:
        self._job.awake.discard(self.id)
