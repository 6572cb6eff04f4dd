"""Runs a program as plain Python, one vertex after another in order of id: for print, pdb and unit tests.

Whatever is kept or sent is converted to its declared type, as compiled code does. Messages and edges come in
the same order too. So the two agree, but for the order in which combiners and aggregators merge, and the
rounding that follows from it.
"""

import math
import operator
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from typing import TYPE_CHECKING, Any

from . import graphs, tables
from .arguments import column_names, flag
from .changes import Changes
from .errors import UsageError
from .folds import Broadcast, Fold, greatest, least
from .inputs import EDGES, INITIAL, ROLES, VERTICES, Role, Table
from .layout import FLOAT, ID, INT, Layout, ids_of_graph
from .randomness import EMPTY_RANGE, random_words
from .source import Place
from .vertex import SECOND_PASS, UNDECLARED_PROPERTIES, Edge, InEdge

if TYPE_CHECKING:
    from .definition import Definition

OPTIONS = {"undirected", *(role.option for role in ROLES)}
NUMBERED = "source", "personalise"
"""Among string ids, a parameter of these names is a vertex even if it is declared as an int."""


def strings_in(edges: list[Any], vertices: list[Any]) -> list[str]:
    """Gives the graph's ids in byte order if they are strings, and otherwise none."""
    ids = {vertex for edge in edges for vertex in edge[:2]} | {vertex for vertex, _ in vertices}
    strings = [vertex for vertex in ids if isinstance(vertex, str)]
    if strings and (len(strings) < len(ids) or "" in ids):
        raise UsageError("cannot read the graph: some ids are strings, and others are empty, null or numbers")
    return sorted(strings, key=str.encode)


class Job:
    def __init__(
        self,
        program: "Definition",
        edges: Table,
        vertices: Table | None,
        initial: Table | None,
        options: Mapping[str, Any],
    ) -> None:
        self.program = program
        columns = {role: column_names(role.option, options.get(role.option)) for role in ROLES}
        undirected = flag("undirected", options.get("undirected"))
        graph = graphs.unpack(
            graphs.Graph(edges, vertices, undirected), columns[EDGES], program.property_names
        )
        rows = {
            role: []
            if data is None
            else tables.rows_of(data, role, columns[role], program.property_names.get(role, ()))
            for role, data in zip(ROLES, (graph.edges, graph.vertices, initial), strict=True)
        }
        self.strings = strings_in(rows[EDGES], rows[VERTICES])
        self.numbers = {string: number for number, string in enumerate(self.strings)}
        if self.strings:
            rows = self.with_numbers(rows)
        try:
            self.initial = {ID.convert(vertex): number for vertex, number, _ in rows[INITIAL]}
            self.edges: dict[int, list[Edge]] = {ID.convert(vertex): [] for vertex, _ in rows[VERTICES]}
            self.properties = self.read_properties(rows[VERTICES])
            self.edge_properties: dict[int, list[Any]] = {}
            for *edge, properties in rows[EDGES]:
                self.add_edge(
                    *edge, properties=properties, both_ways=program.undirected or bool(graph.undirected)
                )
        except UsageError:
            raise
        except (TypeError, OverflowError, ValueError) as error:
            raise UsageError(f"cannot read the graph: {error}") from None
        if len(self.initial) < len(rows[INITIAL]) or None in self.initial.values():
            raise UsageError("`initial` must have one row for each id, with a number in it")
        self.sort_edges()
        self.values = {vertex: program.value.zero() for vertex in sorted(self.edges)}
        self.awake = set(self.edges)
        self.superstep = 0
        self.sent: dict[int, list[Any]] = {}
        self.requests: dict[int, int] = {}
        self.responses: dict[int, Any] = {}
        self.aggregates: dict[Fold[Any], Any] = {}
        self.aggregated: dict[Fold[Any], Any] = {}
        self.changes = Changes()
        self.retired: list[list[tuple[int, int, Any]]] = []
        """For each change of the graph, the vertices that left it, with their groups and their values."""

    def sort_edges(self) -> None:
        for edges in self.edges.values():
            edges.sort(key=lambda edge: (ID.bits(edge.target), FLOAT.bits(edge.weight)))

    @cached_property
    def in_edges(self) -> dict[int, tuple[InEdge, ...]]:
        lists: dict[int, list[InEdge]] = {vertex: [] for vertex in self.edges}
        for source in sorted(self.edges, key=ID.bits):
            for target, weight in self.edges[source]:
                lists[target].append(InEdge(source, weight))
        return {vertex: tuple(edges) for vertex, edges in lists.items()}

    def with_numbers(self, rows: dict[Role, list[Any]]) -> dict[Role, list[Any]]:
        """Puts each string id's place in byte order in its stead, as the engine does."""
        numbers = self.numbers
        if not all(isinstance(row[0], str) for row in rows[INITIAL]):
            raise UsageError("the graph's ids are strings, so those of `initial` must be too")
        return {
            EDGES: [(numbers[source], numbers[target], *rest) for source, target, *rest in rows[EDGES]],
            VERTICES: [(numbers[vertex], rest) for vertex, rest in rows[VERTICES]],
            INITIAL: [(numbers[vertex], *rest) for vertex, *rest in rows[INITIAL] if vertex in numbers],
        }

    def name(self, vertex: int) -> int | str:
        """Gives the id as the user wrote it."""
        if self.strings and not 0 <= vertex < len(self.strings):
            raise LookupError(f"a value is declared to be an id, but {vertex} is no vertex")
        return self.strings[vertex] if self.strings else vertex

    def add_edge(
        self, source: Any, target: Any, weight: Any = None, *, properties: Any, both_ways: bool
    ) -> None:
        source, target = ID.convert(source), ID.convert(target)
        weight = 1.0 if weight is None else FLOAT.convert(weight)
        if math.isnan(weight):
            raise UsageError(
                f"the weight of the edge from {self.name(source)} to {self.name(target)} is not a number"
            )
        if self.program.non_negative_weights and weight < 0:
            raise UsageError(
                f"the edge from {self.name(source)} to {self.name(target)} has the negative weight {weight}"
            )
        self.edges.setdefault(source, []).append(Edge(target, weight))
        self.edges.setdefault(target, [])
        if both_ways:
            self.edges[target].append(Edge(source, weight))
        if layout := self.program.edge_properties:
            for start, end in [(source, target), (target, source)][: 1 + both_ways]:
                self.edge_properties.setdefault(start, []).append(as_record(layout, [end, *properties]))

    def read_properties(self, rows: list[Any]) -> dict[int, Any]:
        properties: dict[int, Any] = {}
        if layout := self.program.vertex_properties:
            for vertex, fields in rows:
                if vertex in properties:
                    raise UsageError(f"`vertices` has two rows of properties at vertex {self.name(vertex)!r}")
                properties[vertex] = as_record(layout, fields)
        return properties

    def run(self, parameters: dict[str, Any]) -> dict[Any, Any]:
        self.parameters = parameters = parameters | self.vertices_in(parameters)
        self.check(parameters)
        with ids_of_graph(signed=self.has_signed_ids()):
            values = self.run_supersteps(parameters)
        if not self.strings:
            return values
        layout = self.program.value
        return {self.name(vertex): layout.with_ids(value, self.name) for vertex, value in values.items()}

    def vertices_in(self, parameters: dict[str, Any]) -> dict[str, Any]:
        """Gives the parameters that name vertices, with numbers for any strings."""

        def number(name: str, given: Any) -> int:
            vertex: Any = self.numbers.get(str(given)) if self.strings else given
            if vertex not in self.values:
                raise UsageError(f"{name}: the graph has no vertex {given!r}")
            return int(vertex)

        return {
            it.name: it.convert(
                [number(it.name, each) for each in given] if it.is_set else number(it.name, given)
            )
            for it in self.program.parameters
            if it.word is ID or self.strings and it.name in NUMBERED and it.word is INT
            if (given := parameters[it.name]) is not None
        }

    def has_signed_ids(self) -> bool:
        ids = [*self.values, *self.initial]
        if (least := min(ids, default=0)) < 0 and max(ids) >= 2**63:
            raise UsageError(f"no 64-bit type holds both of the ids {least} and {max(ids)}")
        return min(self.values, default=0) < 0

    def run_supersteps(self, parameters: dict[str, Any]) -> dict[int, Any]:
        program = self.program
        while self.awake or self.sent:
            self.compute(parameters)
            if self.changes and self.requests:
                raise RuntimeError("a superstep that changes the graph cannot have requests")
            if self.changes:
                self.awake.update(self.values)
            requests = self.requests.items()
            self.responses = {asker: self.values[asked] for asker, asked in requests if self.reaches(asked)}
            lasting = {fold: item for fold, item in self.aggregated.items() if isinstance(fold, Broadcast)}
            self.requests, self.aggregated, self.aggregates = {}, self.aggregates | lasting, {}
            if program.master:
                program.master(PlainMaster(self), **program.named_by(program.master, parameters))
            if self.changes:
                self.change_graph()
            self.superstep += 1
        return self.expanded_values()

    def change_graph(self) -> None:
        changes, self.changes = self.changes, Changes()
        heirs, values, sent = changes.heirs(self.values), self.values, self.sent
        self.edges = changes.edges(self.edges, heirs, self.program.parallel_edges)
        self.sort_edges()
        vars(self).pop("in_edges", None)
        self.retired.append([(it, changes.group_of(it), values[it]) for it in values if it not in self.edges])
        self.values, self.sent = {it: values[it] for it in values if it in self.edges}, {}
        self.awake.intersection_update(self.values)
        for vertex in sorted(sent.keys() & heirs):
            for message in sent[vertex]:
                self.deliver(heirs[vertex], message)

    def expanded_values(self) -> dict[int, Any]:
        """A group has the smallest id of its members, so one that was removed comes before them."""
        values, expand, convert = self.values, self.program.expand, self.program.value.convert
        for retired in reversed(self.retired):
            for vertex, group, own in retired:
                values[vertex] = own
                if group != vertex:
                    of_group = convert(values[group])
                    values[vertex] = convert(expand(own, of_group)) if expand else of_group
        return {vertex: values[vertex] for vertex in sorted(values)}

    def deliver(self, to: int, message: Any) -> None:
        inbox = self.sent.setdefault(to, [])
        if combiner := self.program.combiner:
            inbox[:] = [combiner.merge(inbox[0] if inbox else combiner.identity, message)]
        else:
            inbox.append(self.program.message.convert(message))

    def declared(self, properties: Layout | None) -> Layout:
        """Gives the layout of some properties, if they can be read now."""
        if not properties:
            raise TypeError(UNDECLARED_PROPERTIES)
        if self.retired:
            raise RuntimeError("properties can be read only until the graph changes")
        return properties

    def compute(self, parameters: dict[str, Any]) -> None:
        received, self.sent = self.sent, {}
        self.awake.update(received)
        for vertex in sorted(self.awake):
            messages = PlainMessages(sorted(received.get(vertex, ()), key=self.program.message.order))
            try:
                self.program.function(PlainVertex(self, vertex), messages, **parameters)
            except Exception as error:
                error.add_note(f"in superstep {self.superstep}, at vertex {self.name(vertex)!r}")
                raise

    def reaches(self, vertex: int) -> bool:
        if ID.convert(vertex) not in self.values and not self.program.drops_unknown_ids:
            raise LookupError(f"a message or a request was sent to {vertex}, which is no vertex")
        return vertex in self.values

    def check(self, parameters: dict[str, Any]) -> None:
        program = self.program
        if program.check and not program.check(**program.named_by(program.check, parameters)):
            raise UsageError(f"the parameters do not pass the program's check ({Place.of(program.check)})")


def as_read(kind: type, cell: Any) -> Any:
    """Converts a cell as the engine does, for which 2.0 is an int and 1 is a bool."""
    if isinstance(cell, list):
        return [as_read(kind, item) for item in cell]
    return kind(cell) if isinstance(cell, int | float) and kind(cell) == cell else cell


def as_record(layout: Layout, cells: Iterable[Any]) -> Any:
    return layout.build(
        as_read(kind.item.python, cell) for kind, cell in zip(layout.kinds, cells, strict=True)
    )


def own_copy(of: Layout, datum: Any) -> Any:
    """A function may change the arrays that it is handed, which must change nothing else."""
    return of.convert(datum) if of.has_arrays else datum


class PlainMessages:
    """`Messages` for the length of one call. It allows what a compiled program allows, and no more."""

    def __init__(self, messages: list[Any]) -> None:
        self._messages, self._has_begun = messages, False

    def __repr__(self) -> str:
        return f"Messages({self._messages})"

    def __iter__(self) -> Iterator[Any]:
        if self._has_begun:
            raise RuntimeError(SECOND_PASS)
        self._has_begun = True
        return iter(self._messages)

    def __bool__(self) -> bool:
        raise TypeError("messages is neither true nor false; loop over it, or count it")


class PlainVertex:
    """A `Vertex` for the length of one call."""

    __slots__ = ("_job", "_words", "edges", "id", "out_degree", "superstep", "vertex_count")

    def __init__(self, job: Job, vertex: int) -> None:
        self._job, self.id, self.superstep = job, vertex, job.superstep
        self._words: Iterator[int] | None = None
        self.edges = tuple(job.edges[vertex])
        self.out_degree, self.vertex_count = len(self.edges), len(job.values)

    def __repr__(self) -> str:
        return f"Vertex(id={self.id}, superstep={self.superstep}, value={self.value})"

    @property
    def value(self) -> Any:
        return own_copy(self._job.program.value, self._job.values[self.id])

    @value.setter
    def value(self, value: Any) -> None:
        self._job.values[self.id] = self._job.program.value.convert(value)

    @property
    def in_edges(self) -> tuple[InEdge, ...]:
        return self._job.in_edges[self.id]

    @property
    def in_degree(self) -> int:
        return len(self.in_edges)

    @property
    def properties(self) -> Any:
        layout = self._job.declared(self._job.program.vertex_properties)
        row = self._job.properties.get(self.id)
        return None if row is None else own_copy(layout, row)

    @property
    def edge_properties(self) -> tuple[Any, ...]:
        layout = self._job.declared(self._job.program.edge_properties)
        rows = sorted(self._job.edge_properties.get(self.id, ()), key=layout.bits)
        return tuple(own_copy(layout, row) for row in rows)

    @property
    def initial(self) -> Any:
        number = self._job.initial.get(self.id) if self.superstep == 0 else None
        kind = self._job.program.value.kinds[0].item
        if kind is ID and self._job.strings and self._job.initial:
            raise UsageError("`initial` gives only numbers, which name no vertex among string ids")
        return None if number is None else kind.convert(as_read(kind.python, number))

    @property
    def response(self) -> Any:
        response = self._job.responses.get(self.id)
        return None if response is None else own_copy(self._job.program.value, response)

    def random(self) -> float:
        return (self._next_word() >> 11) / 2**53

    def randrange(self, stop: int) -> int:
        if not 0 < (stop := operator.index(stop)) < 2**64:
            raise ValueError(EMPTY_RANGE)
        return self._next_word() * stop >> 64

    def _next_word(self) -> int:
        if self._words is None:
            seed = self._job.parameters["seed"] if self._job.program.seed else 0
            self._words = random_words(seed, self.id, self.superstep)
        return next(self._words)

    def request(self, of: int) -> None:
        self._job.requests[self.id] = ID.convert(of)

    def send_to_neighbours(self, message: Any) -> None:
        self._send_along(self.edges, message)

    def send_to_in_neighbours(self, message: Any) -> None:
        self._send_along(self.in_edges, message)

    def _send_along(self, edges: Iterable[tuple[int, float]], message: Any) -> None:
        program = self._job.program
        message = program.message.convert(message)
        if program.combiner and program.combiner.function in (least, greatest):
            # A compiled program fails for a NaN here, whatever the edges would make of it.
            program.combiner.merge(program.combiner.identity, message)
        for target, weight in edges:
            self.send(
                target,
                program.along_edge(own_copy(program.message, message), weight)
                if program.along_edge
                else message,
            )

    def send(self, to: int, message: Any) -> None:
        if self._job.reaches(to):
            self._job.deliver(to, message)

    def remove_edges(self, target: int) -> None:
        self._job.changes.removed_edges.add((self.id, ID.convert(target)))

    def add_edge(self, target: int, weight: float = 1.0) -> None:
        weight = FLOAT.convert(weight)
        if math.isnan(weight) or (self._job.program.non_negative_weights and weight < 0):
            raise ValueError(f"it cannot add an edge of weight {weight}")
        self._job.changes.added_edges.append((self.id, Edge(self._present(target), weight)))

    def contract_with(self, other: int) -> None:
        self._job.changes.contract(self.id, self._present(other))

    def remove(self) -> None:
        self._job.changes.removed_vertices.add(self.id)

    def _present(self, vertex: int) -> int:
        if (vertex := ID.convert(vertex)) not in self._job.values:
            raise LookupError(f"{vertex} is not a vertex of the present graph")
        return vertex

    def aggregate(self, aggregator: Fold[Any], item: Any) -> None:
        aggregates = self._job.aggregates
        aggregates[aggregator] = aggregator.merge(aggregates.get(aggregator, aggregator.identity), item)

    def aggregated(self, aggregator: Fold[Any]) -> Any:
        return own_copy(aggregator.layout, self._job.aggregated.get(aggregator, aggregator.identity))

    def vote_to_halt(self) -> None:
        self._job.awake.discard(self.id)


class PlainMaster:
    def __init__(self, job: Job) -> None:
        self._job, self.superstep, self.vertex_count = job, job.superstep, len(job.values)

    def aggregated(self, aggregator: Fold[Any]) -> Any:
        return own_copy(aggregator.layout, self._job.aggregated.get(aggregator, aggregator.identity))

    def broadcast(self, aggregator: Fold[Any], item: Any) -> None:
        self._job.aggregated[aggregator] = aggregator.layout.convert(item)

    def end_job(self) -> None:
        self._job.awake.clear()
        self._job.sent.clear()
