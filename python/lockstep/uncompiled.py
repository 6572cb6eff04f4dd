"""Runs a program as plain Python, one vertex after another in order of id: for print, pdb and unit tests.

Whatever is kept or sent is converted to its declared type, as compiled code does. So the two agree, but for
the order of a vertex's messages and edges, and the rounding that follows from it.
"""

import inspect
from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from .errors import UsageError
from .folds import Broadcast, Fold
from .layout import ID, ids_of_graph
from .source import Place
from .vertex import Edge

if TYPE_CHECKING:
    from .definition import Program


class Job:
    def __init__(
        self,
        program: "Program",
        edges: Iterable[Sequence[Any]],
        vertices: Iterable[int],
        initial: Mapping[int, Any],
    ) -> None:
        self.program, self.initial = program, initial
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
        self.requests: dict[int, int] = {}
        self.responses: dict[int, Any] = {}
        self.aggregates: dict[Fold[Any], Any] = {}
        self.aggregated: dict[Fold[Any], Any] = {}

    def run(self, given: dict[str, Any]) -> dict[int, Any]:
        program, parameters = self.program, self.take_parameters(dict(given))
        if program.check and not program.check(**program.named_by(program.check, parameters)):
            raise UsageError(f"the parameters do not pass the program's check ({Place.of(program.check)})")
        with ids_of_graph(signed=self.has_signed_ids()):
            return self.run_supersteps(parameters)

    def has_signed_ids(self) -> bool:
        ids = [*self.values, *self.initial]
        if (least := min(ids, default=0)) < 0 and max(ids) >= 2**63:
            raise UsageError(f"no 64-bit type holds both of the ids {least} and {max(ids)}")
        return min(self.values, default=0) < 0

    def run_supersteps(self, parameters: dict[str, Any]) -> dict[int, Any]:
        program = self.program
        while self.awake or self.sent:
            self.compute(parameters)
            self.responses = {asker: self.values.get(asked) for asker, asked in self.requests.items()}
            lasting = {fold: item for fold, item in self.aggregated.items() if isinstance(fold, Broadcast)}
            self.requests, self.aggregated, self.aggregates = {}, self.aggregates | lasting, {}
            if program.master:
                program.master(PlainMaster(self), **program.named_by(program.master, parameters))
            self.superstep += 1
        return self.values

    def compute(self, parameters: dict[str, Any]) -> None:
        received, self.sent = self.sent, {}
        self.awake.update(received)
        for vertex in sorted(self.awake):
            try:
                self.program.function(PlainVertex(self, vertex), iter(received.get(vertex, ())), **parameters)
            except Exception as error:
                error.add_note(f"in superstep {self.superstep}, at vertex {vertex}")
                raise

    def reaches(self, vertex: int) -> bool:
        if ID.convert(vertex) not in self.values and not self.program.drops_unknown_ids:
            raise LookupError(f"a message or a request was sent to {vertex}, which is no vertex")
        return vertex in self.values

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

    @property
    def initial(self) -> Any:
        number = self._job.initial.get(self.id) if self.superstep == 0 else None
        return None if number is None else self._job.program.value.words[0].convert(number)

    @property
    def response(self) -> Any:
        return self._job.responses.get(self.id)

    def request(self, of: int) -> None:
        self._job.reaches(of)
        self._job.requests[self.id] = of

    def send_to_neighbours(self, message: Any) -> None:
        program = self._job.program
        message = program.message.convert(message)
        for target, weight in self.edges:
            self.send(target, program.along_edge(message, weight) if program.along_edge else message)

    def send(self, to: int, message: Any) -> None:
        program = self._job.program
        if not self._job.reaches(to):
            return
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


class PlainMaster:
    def __init__(self, job: Job) -> None:
        self._job, self.superstep, self.vertex_count = job, job.superstep, len(job.values)

    def aggregated(self, aggregator: Fold[Any]) -> Any:
        return self._job.aggregated.get(aggregator, aggregator.identity)

    def broadcast(self, aggregator: Fold[Any], item: Any) -> None:
        self._job.aggregated[aggregator] = aggregator.layout.convert(item)

    def end_job(self) -> None:
        self._job.awake.clear()
        self._job.sent.clear()
