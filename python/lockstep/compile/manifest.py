"""How a library describes itself to the executor. Its declarations follow from what was compiled."""

import inspect
import itertools
import json
from typing import Any

from .. import layout
from ..definition import ABSENT, Definition, Parameter
from ..folds import Broadcast, Fold, Max, Min, Sum
from ..layout import MAX_WORDS, Word
from ..source import CompileError, Place
from . import syntax
from .host import CHANGES, ON_IN_EDGES, VERSION, Callback, Host
from .ids import constant_bits


def manifest(host: Host, ids: Word) -> dict[str, Any]:
    """Describes the program as it runs on a graph with such `ids`."""
    try:
        with layout.ids_of_graph(ids):
            return describe_program(host)
    except OverflowError as error:
        graph = "with negative ids" if ids is layout.SIGNED_ID else "without negative ids"
        refusal = (
            f"a Fold's identity does not suit a graph {graph}: {error}; use Min or Max, or another identity"
        )
        return describe_program(host) | {"refusal": refusal}


def identity_of(fold: Fold[Any]) -> list[int]:
    return [constant_bits(word, number) for word, number in fold.layout.numbers(fold.identity)]


def describe_program(host: Host) -> dict[str, Any]:
    program, used, combiner = host.program, host.used, host.program.combiner
    identities = [bits for fold in host.aggregators for bits in identity_of(fold)]
    if len(identities) > MAX_WORDS:
        reason = f"the aggregators have {len(identities)} numbers between them, and may have {MAX_WORDS}"
        raise CompileError(Place.of(program.function), reason)
    weights = "any" if program.along_edge or used & {Callback.EDGE, Callback.IN_EDGE} else "ignored"
    in_edges = "followed" if used & ON_IN_EDGES else "ignored"
    if Callback.IN_EDGE in used:
        in_edges = "followed_and_listed" if Callback.SEND_TO_IN_NEIGHBOURS in used else "listed"
    return program.declared() | {
        "version": VERSION,
        "value": program.value.describe(),
        "message": program.message.describe(),
        "combiner": describe_combiner(program),
        "message_identity": identity_of(combiner) if combiner else [],
        "aggregate_identity": identities,
        "aggregate": describe_aggregators(host),
        "parameters": [describe_parameter(parameter) for parameter in program.parameters],
        "edges": "own" if Callback.EDGE in used else "both" if program.undirected else "out",
        "in_edges": in_edges,
        "weights": "non_negative" if program.non_negative_weights else weights,
        "delivery": "any_order" if program.priority else "next_superstep",
        "sends_by_id": Callback.SEND in used,
        "requests": not used.isdisjoint({Callback.REQUEST, Callback.RESPONSE}),
        "changes_graph": bool(used & CHANGES),
        "initial": Callback.INITIAL in used,
        "random": Callback.RANDOM in used,
        "lasting": [
            first + nth
            for fold, first in host.aggregators.items()
            if isinstance(fold, Broadcast)
            for nth in range(fold.layout.size)
        ],
    }


def describe_aggregators(host: Host) -> list[dict[str, Any]]:
    """Of two with one name, that which the program's own function means by it keeps it."""
    outside, names = syntax.surroundings_of(host.program.function), host.aggregator_names
    described: dict[Fold[Any], list[dict[str, Any]]] = {}
    for fold in sorted(names, key=lambda it: outside.get(names[it]) is not it):
        taken = {field["name"] for fields in described.values() for field in fields}
        for nth in itertools.count(1):
            name = names[fold] if nth == 1 else f"{names[fold]} ({nth})"
            described[fold] = [
                field | {"name": f"{name}.{field['name']}" if fold.layout.record else name}
                for field in fold.layout.describe()
            ]
            if taken.isdisjoint(field["name"] for field in described[fold]):
                break
        first = host.aggregators[fold]
        for field, offset in zip(described[fold], fold.layout.offsets, strict=True):
            field["first_word"] = first + offset
    return [field for fold in names for field in described[fold]]


def describe_combiner(program: Definition) -> str | None:
    """The executor merges plain numbers itself, but for a sum of integers, which it would let wrap."""
    if program.combiner is None:
        return None
    names: dict[Any, str] = {Min: "min", Max: "max"} | (
        {Sum: "sum"} if program.message.kinds == [layout.FLOAT] else {}
    )
    return (
        "custom"
        if program.message.record or program.message.has_arrays
        else names.get(type(program.combiner), "custom")
    )


def describe_parameter(parameter: Parameter) -> dict[str, str | None]:
    kind = {layout.ID: "vertex", layout.BOOL: "bool"}.get(parameter.word, parameter.word.native)
    if layout.has_string_ids() and parameter.is_vertex_among_strings() and parameter.default is not None:
        kind = "vertex"
    default = ABSENT[parameter.word] if parameter.default is None else parameter.default
    return {
        "name": parameter.name,
        "type": "vertices" if parameter.is_set else kind,
        "default": None if default is inspect.Parameter.empty else json.dumps(default),
    }
