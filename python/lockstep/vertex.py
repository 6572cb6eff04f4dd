"""What the per-vertex function sees: its vertex and its messages."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, Protocol, TypeAlias, TypeVar

from .folds import Fold
from .layout import VertexId

Value = TypeVar("Value")
Message = TypeVar("Message")
Sent = TypeVar("Sent", contravariant=True)
T = TypeVar("T")

Messages: TypeAlias = Iterator[Message]
"""Those sent to a vertex in the superstep before. They are a stream, so they can be read only once."""


class Edge(NamedTuple):
    target: VertexId
    weight: float
    """1 if the input gives none."""


class Vertex(Protocol[Value, Sent]):
    """`Vertex[float, int]` has a value of type `float`, and sends and receives messages of type `int`."""

    value: Value
    """The vertex's state, and in the end its result. It starts as zero."""

    @property
    def id(self) -> VertexId: ...

    @property
    def superstep(self) -> int:
        """Counts from 0."""

    @property
    def vertex_count(self) -> int:
        """Of the whole graph."""

    @property
    def out_degree(self) -> int:
        """How many messages `send_to_neighbours` sends. Duplicate edges and self-loops count."""

    @property
    def edges(self) -> Sequence[Edge]:
        """The out-edges. A program that reads them keeps all of a vertex's on one worker, however many."""

    def send_to_neighbours(self, message: Sent) -> None:
        """Sends along every edge, through the program's `along_edge`. By far the cheapest way to send."""

    def send(self, to: VertexId, message: Sent) -> None:
        """Sends to any vertex. The job fails if there is none with that id."""

    def aggregate(self, aggregator: Fold[T], item: T) -> None:
        """Contributes to what `aggregated` gives in the next superstep."""

    def aggregated(self, aggregator: Fold[T]) -> T:
        """All contributions of the superstep before, merged; the identity if there were none."""

    def vote_to_halt(self) -> None:
        """Sleeps from the next superstep on, until a message arrives."""
