"""What the engine makes of the names of columns. The package asks it, and keeps no such rules of its own."""

import functools
import json
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from .errors import Error
from .storage import answer_to

Verdict = list[int] | str
"""The positions of the chosen columns in the order of their roles, or why none can be chosen."""


class Naming(NamedTuple):
    """This is the type of that name in crates/formats/src/naming.rs."""

    meanings: list[str | None]
    """For each name that is well known: "source", "target", "weight", "id" or "value"."""
    hold_vertices: list[bool]
    """For each name, whether it is that of ids, as `account_id` is."""
    edges: Verdict
    weighted_edges: Verdict
    undirected_edges: Verdict
    vertices: Verdict
    values: Verdict

    @property
    def weight(self) -> int | None:
        """The position of the edges' weight, if the names settle that."""
        chosen = self.weighted_edges
        return chosen[2] if isinstance(chosen, list) and len(chosen) == 3 else None


def of(names: Iterable[object]) -> Naming:
    return _ask(json.dumps(list(map(str, names)), ensure_ascii=False).encode(errors="replace"))


def weights_among(names: Sequence[str]) -> list[str]:
    """Gives the column that a job would take for the edges' weights, or else all that have such a name."""
    known = of(names)
    if known.weight is not None:
        return [names[known.weight]]
    return [name for name, meaning in zip(names, known.meanings, strict=True) if meaning == "weight"]


@functools.lru_cache
def _ask(names: bytes) -> Naming:
    try:
        return Naming(**json.loads(answer_to(["ask", "names"], names)))
    except OSError as error:
        raise Error(f"the lockstep command cannot be asked about columns: {error}") from error
