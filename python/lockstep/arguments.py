"""Python's values as the command's options. A value that would lose its meaning on the way is refused."""

import ast
import csv
import json
import os
import re
from collections.abc import Iterable, Mapping, Sequence, Set
from contextlib import suppress
from numbers import Integral, Real
from typing import Any
from uuid import UUID

import numpy
import pyarrow as pa

from .errors import UsageError
from .inputs import OF_SUBGRAPH, VERTICES, Role, computed, is_bare_column, is_networkx_view
from .libraries import is_a


def option_words(options: Mapping[str, object]) -> list[str]:
    """Spells `min_workers=2` as `--min-workers=2`. None is left out, and a list repeats its option."""
    return [
        f"{_dashed(name)}={_spelt(name, value)}"
        for name, given in options.items()
        if given is not None
        for value in values_of(name, given)
    ]


def parameter_words(parameters: Mapping[str, object]) -> list[str]:
    """Spells the options of a user's program so that they cannot be taken for the command's."""
    return ["--param=" + word.removeprefix("--") for word in option_words(parameters)]


def survives_as_text(given: object) -> bool:
    """Whether a parameter of any type gets this value back from the words that `option_words` gives it."""
    if not isinstance(given, str):
        return not isinstance(given, Iterable)
    for parse in ast.literal_eval, json.loads:
        with suppress(SyntaxError, ValueError):
            parse(given)
            return False
    return True


def literal(name: str, given: object) -> str:
    """Spells a value as Python's source would. One that does not come back from that is refused."""
    plain = _plain(name, given)
    # Python has no literal for an infinite float, but JSON as Python writes it does.
    for spell, parse in (repr, ast.literal_eval), (json.dumps, json.loads):
        with suppress(SyntaxError, TypeError, ValueError):
            if parse(text := spell(plain)) == plain:
                return str(text)
    raise UsageError(
        f"`{name}` is no literal of Python, which a program in a file needs; import the function and run that"
    )


def _plain(name: str, given: Any) -> Any:
    """Gives it in Python's own types. A set is put in order, so that a repeated job is the same one."""
    if isinstance(given, numpy.generic):
        return given.item()
    if isinstance(given, os.PathLike):
        return os.fsdecode(given)
    if isinstance(given, str | bytes) or not isinstance(given, Iterable):
        return given
    if isinstance(given, Mapping) and not is_networkx_view(given):
        return {_plain(name, key): _plain(name, it) for key, it in given.items()}
    items = [
        _plain(name, it) for it in (given if isinstance(given, Sequence | Set) else values_of(name, given))
    ]
    if isinstance(given, set | frozenset):
        return _OrderedSet(items) if items else set()
    return tuple(items) if isinstance(given, tuple) else items


class _OrderedSet(frozenset[Any]):
    def __repr__(self) -> str:
        return "{" + ", ".join(sorted(map(repr, self))) + "}"


def flag_words(**flags: object) -> list[str]:
    return [_dashed(name) for name, given in flags.items() if flag(name, given)]


def flag(name: str, given: object) -> bool | None:
    """Takes nothing else for true, because `undirected="no"` and `weighted="km"` would be."""
    if not isinstance(given, bool | numpy.bool | None):
        raise UsageError(f"`{name}` is True or False, and not {given!r}")
    return None if given is None else bool(given)


def values_of(name: str, given: Any) -> list[Any]:
    """Gives the items of a collection, or else the one value. Iterating must not leave out part of it."""
    given = computed(given)
    if isinstance(given, Mapping) and not is_networkx_view(given):
        raise UsageError(
            f"`{name}` takes no dictionary, because its values would be ignored; "
            f"to count all its keys alike, pass `list({name})`"
        )
    if is_a(given, "pandas", "Series") and not is_bare_column(given):
        raise UsageError(
            f"`{name}` is a Series with an index of its own, and only one of the two can be used; "
            f"pass `{name}.index` or `{name}.to_numpy()`, whose items all count alike"
        )
    if len(getattr(given, "shape", ())) > 1:
        raise UsageError(f"`{name}` takes no table or matrix; pass one column of it")
    if isinstance(given, pa.Array | pa.ChunkedArray):
        given = given.to_pylist()
    if isinstance(given, numpy.ndarray):
        given = given.tolist()
    values = list(given) if isinstance(given, Iterable) and not isinstance(given, str | bytes) else [given]
    if not values:
        raise UsageError(f"`{name}` is empty")
    return values


def distinct_ids(name: str, given: Any) -> list[Any] | None:
    """Refuses repeats, which are probably weights, or a vector with a number for each vertex."""
    if given is None:
        return None
    ids = values_of(name, given)
    if len({_spelt(name, it) for it in ids}) < len(ids):
        raise UsageError(f"`{name}` repeats an id; it is a set of ids that count alike, and has no weights")
    return ids


def column_names(name: str, given: Any) -> list[str] | None:
    """Gives the names that an option such as `columns` chooses. Unnamed columns go by number."""
    if given is None:
        return None
    if isinstance(given, Set):
        raise UsageError(f"`{name}` is a set, which has no order; pass a list")
    if not isinstance(given, str):
        return list(map(str, values_of(name, given)))
    return next(csv.reader([given])) if '"' in given else given.split(",")


def spelt_columns(role: Role, names: Sequence[str]) -> str:
    """Quotes names as in CSV, where the command splits the option at its commas."""

    def quoted(name: str) -> str:
        return '"' + name.replace('"', '""') + '"' if "," in name or '"' in name else name

    return ",".join(names if role in (VERTICES, *OF_SUBGRAPH) else map(quoted, names))


def in_python(message: str, roles: Iterable[Role]) -> str:
    """Spells the engine's advice on columns, such as `--columns src,dst`, as arguments."""
    for role in roles:
        option = _dashed(role.option)
        message = re.sub(rf"{option} (ID\b(?!,)|[^\s;,]+,[^\s;]*[^\s;,])", rf'`{role.option}="\1"`', message)
        message = message.replace(option, f"`{role.option}`")
    return message


def check_columns_of_file(name: str, given: Any) -> None:
    """A number counts an array's columns from 0, and the engine would count a file's from 1."""
    if given is not None and any(isinstance(it, Integral) for it in values_of(name, given)):
        raise UsageError(
            f"`{name}` chooses a file's columns by name; give positions as the command does, "
            'in one string and from 1, such as "1,2"'
        )


def _spelt(name: str, value: object) -> str:
    if isinstance(value, bool | numpy.bool):
        return str(value).lower()
    if isinstance(value, Integral | str):
        return str(value)
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    if isinstance(value, Real):
        # A narrower float would be printed with too few digits to be read back as the same number.
        return repr(float(value))
    advice = "; give a binary id in hexadecimal, as its `hex` does" if isinstance(value, bytes | UUID) else ""
    raise UsageError(f"`{name}` takes numbers or strings, and not {value!r:.60}{advice}")


def _dashed(name: str) -> str:
    return "--" + name.replace("_", "-")
