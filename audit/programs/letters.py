"""A user's program that must be interpreted. It has the answer of `stir`, by way of dictionaries and text."""

from dataclasses import dataclass, field

from lockstep import Messages, Sum, Vertex, program

PRIME = 1_000_003
total = Sum(int)


@dataclass
class Notes:
    value: int = 0
    earlier: list[str] = field(default_factory=list)


@program()
def letters(
    vertex: Vertex[Notes, dict[str, int]], messages: Messages[dict[str, int]], rounds: int = 20
) -> None:
    notes = vertex.value
    if vertex.superstep == 0:
        notes.value = vertex.id % PRIME
    else:
        inflow = sum(1000 * letter["thousands"] + letter.get("rest", 0) for letter in messages)
        notes.value = (int(notes.earlier[-1], 16) * 31 + inflow + vertex.aggregated(total)) % PRIME
    notes.earlier = [*notes.earlier[-2:], f"{notes.value:x}"]
    if vertex.superstep < rounds:
        thousands, rest = divmod(notes.value, 1000)
        vertex.send_to_neighbours({"thousands": thousands} | ({"rest": rest} if rest else {}))
        vertex.aggregate(total, notes.value)
    else:
        vertex.vote_to_halt()
