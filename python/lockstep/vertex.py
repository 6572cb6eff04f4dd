"""What the per-vertex function sees: its vertex and its messages. And what the master step sees."""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias, TypeVar

from .folds import Fold
from .layout import VertexId

Value = TypeVar("Value")
Message = TypeVar("Message")
Sent = TypeVar("Sent", contravariant=True)
T = TypeVar("T")

Messages: TypeAlias = Sequence[Message]
"""Those sent to a vertex in the superstep before, in ascending order. With a combiner there is one at most.

An interpreted program gets a list. A compiled one gets a stream that need not fit in memory, and a second
pass over that raises `RuntimeError`.
"""

SECOND_PASS = "a compiled call can read its messages only once; use a single loop, or `list(messages)`"
UNDECLARED_PROPERTIES = (
    "to read properties, give `program` their type as vertex_properties or edge_properties"
)


class Edge(NamedTuple):
    target: VertexId
    weight: float
    """1 if the input gives none."""


class InEdge(NamedTuple):
    source: VertexId
    weight: float
    """1 if the input gives none."""


class Vertex(Protocol[Value, Sent]):
    """`Vertex[float, int]` has a value of type `float`, and sends and receives messages of type `int`."""

    value: Value
    """The vertex's state, and in the end its result. It starts as zero, or empty.

    Lists, sets and dataclasses may be changed in place. A value of only numbers and arrays is copied when it
    is read or assigned, but `vertex.value[0] += 1` changes it.
    """

    @property
    def id(self) -> VertexId: ...

    @property
    def superstep(self) -> int:
        """Counts from 0."""

    @property
    def vertex_count(self) -> int:
        """The number of vertices in the whole graph, as it is now."""

    @property
    def out_degree(self) -> int:
        """How many messages `send_to_neighbours` sends. Duplicate edges and self-loops count."""

    @property
    def edges(self) -> Sequence[Edge]:
        """The out-edges, in ascending order of target, with ids compared as unsigned numbers.

        A program that reads them keeps all of a vertex's edges on one worker, however many there are.
        """

    @property
    def neighbours(self) -> Sequence[VertexId]:
        """The target of each of the `edges`."""

    @property
    def in_degree(self) -> int:
        """How many messages `send_to_in_neighbours` sends."""

    @property
    def in_edges(self) -> Sequence[InEdge]:
        """The in-edges, in ascending order of source. Reading them takes a second copy of the edges."""

    @property
    def properties(self) -> Any:
        """Its row of the job's `vertices`, as the program's `vertex_properties`, or None if it has none."""

    @property
    def edge_properties(self) -> Sequence[Any]:
        """The out-edges as the program's `edge_properties`, in the order of `edges`."""

    @property
    def initial(self) -> Any:
        """In superstep 0, its number in the job's `--initial` file, or None. Typed as the value's first."""

    @property
    def response(self) -> Value | None:
        """What this vertex requested in the superstep before. It is no message, and wakes nobody."""

    def random(self) -> float:
        """Gives the call's next random number, which is at least 0 and less than 1.

        The numbers depend only on the vertex, the superstep, and the program's parameter `seed` if it has
        one. So any workers and any recovery give the same.
        """

    def randrange(self, stop: int) -> int:
        """Gives the call's next random number as an integer that is at least 0 and less than `stop`."""

    def send_to_neighbours(self, message: Sent) -> None:
        """Sends along every edge, through the program's `along_edge`. By far the cheapest way to send."""

    def send_to_in_neighbours(self, message: Sent) -> None:
        """Sends back along every in-edge, through the program's `along_edge`."""

    def send(self, to: VertexId, message: Sent) -> None:
        """Sends to any vertex. The job fails if there is none with that id, unless it `drops_unknown_ids`."""

    def request(self, of: VertexId) -> None:
        """Asks for the value that any vertex has at the end of this superstep, as its next `response`.

        A later request replaces an earlier one. Those for one id are merged, so all may ask for the same.
        """

    def remove_edges(self, target: VertexId) -> None:
        """Removes all of this vertex's edges to `target` at the barrier, but none that lead back."""

    def add_edge(self, target: VertexId, weight: float = 1.0) -> None:
        """Adds an edge to any vertex at the barrier, but none that leads back."""

    def contract_with(self, other: VertexId) -> None:
        """Puts this vertex in one group with any other, and so with all that are contracted with either.

        At the barrier a group becomes one vertex, with the id and the value of its smallest member, and the
        edges and messages of all. The other members get their results from the program's `expand`.
        """

    def remove(self) -> None:
        """Removes this vertex at the barrier, with its edges, its messages and any group that it has joined.

        Its value is then its result.
        """

    def aggregate(self, aggregator: Fold[T], item: T) -> None:
        """Contributes to what `aggregated` gives in the next superstep."""

    def aggregated(self, aggregator: Fold[T]) -> T:
        """All contributions of the superstep before, merged; the identity if there were none."""

    def vote_to_halt(self) -> None:
        """Sleeps from the next superstep on, until a message arrives."""


class Master(Protocol):
    """The whole job, between two supersteps."""

    @property
    def superstep(self) -> int:
        """The one that has just ended."""

    @property
    def vertex_count(self) -> int: ...

    def aggregated(self, aggregator: Fold[T]) -> T:
        """What vertices will read in the next superstep."""

    def broadcast(self, aggregator: Fold[T], item: T) -> None:
        """Replaces what vertices will read: in the next superstep, or from now on if it is a `Broadcast`."""

    def end_job(self) -> None:
        """Halts every vertex for good, so the values that they have now are the result."""

    def halt(self) -> None:
        """The same as `end_job`, by Giraph's word for it."""
