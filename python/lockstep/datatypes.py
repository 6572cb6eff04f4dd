"""The types of a program's values, messages, aggregators and parameters, as its annotations give them.

Between calls a datum is *plain*: None, a number, a string, bytes, or a list or a tuple of those. The engine
holds plain data in version 2 of Python's `marshal` format, and makes the output of them by `describe`.
"""

import collections
import dataclasses
import enum
import marshal
import math
import pickle
import types
import typing
from abc import ABC, abstractmethod
from array import array
from collections import abc
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from typing import Annotated, Any, Literal, get_args, get_origin, get_type_hints

import numpy

from . import string_ids
from .json_values import json_parts
from .layout import BOOL, FLOAT, ID, INT, ArrayOf, Word, field_for
from .string_ids import NamedId, NumberedId

MARSHAL_VERSION = 2
"""Later versions refer to repeated objects, so a datum could not be cut out of a list."""

MOST_SHOWN_CHARACTERS = 1000

Plain = Any
Rename = Callable[[Any], Any]


class DataType(ABC):
    is_plain = False
    """Whether `unpack` does nothing."""
    is_mutable = False
    """Whether a datum can be changed in place. An `Array` does not count, since `unpack` copies it."""

    @abstractmethod
    def pack(self, datum: Any) -> Plain:
        """Shares nothing with `datum`, and raises if that is not of this type."""

    def unpack(self, plain: Plain) -> Any:
        """The datum may share lists with `plain`."""
        return plain

    @abstractmethod
    def zero(self) -> Any: ...

    @abstractmethod
    def describe(self) -> Any:
        """Gives the type as JSON, for `CellType` in crates/program."""

    def extreme(self, *, greatest: bool) -> Any:
        raise TypeError("only numbers and records of them have a least and a greatest")

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        """Gives `plain` with what `rename` makes of each id in it."""
        return plain

    def parts(self) -> "tuple[DataType, ...]":
        return ()

    def walk(self) -> "Iterator[DataType]":
        yield self
        for part in self.parts():
            yield from part.walk()

    def has_ids(self) -> bool:
        return Number(ID) in self.walk()

    @cached_property
    def may_have_string_ids(self) -> bool:
        return self.has_ids() or Text(str) in self.walk()

    def seen(self, plain: Plain) -> Any:
        """Unpacks a datum as a call sees it, which may be among string ids."""
        if (ids := string_ids.current.get()) and self.may_have_string_ids:
            plain = self.renamed(plain, ids.id_of)
        return self.unpack(plain)

    def convert(self, datum: Any) -> Any:
        """Gives what `datum` becomes when it is kept as this type."""
        return self.seen(self.pack(datum))

    def assigned(self, datum: Any, is_constant: Callable[[Any], bool]) -> Any:
        """Gives the value of a vertex that is assigned `datum`. What can change in place is shared."""
        return datum if self.is_mutable else self.convert(datum)

    def has_arrays(self) -> bool:
        return any(isinstance(it, FixedArray) for it in self.walk())

    def unpack_copy(self, plain: Plain) -> Any:
        return self.seen(copy_of(plain) if self.is_mutable else plain)


def copy_of(plain: Plain) -> Plain:
    return marshal.loads(marshal.dumps(plain, MARSHAL_VERSION))


def order(plain: Plain) -> Any:
    """The key by which messages are sorted: as Python sorts, with None first, -0.0 before 0.0, NaN last."""
    if isinstance(plain, float):
        return (2,) if math.isnan(plain) else (1, plain, math.copysign(1, plain))
    if isinstance(plain, list | tuple):
        return 1, [*map(order, plain)]
    return (0,) if plain is None else (3 if isinstance(plain, str) else 1, plain)


def mismatch(expected: str, datum: Any) -> TypeError:
    return TypeError(f"expected {expected}, found {type(datum).__name__}")


@dataclass(frozen=True)
class Number(DataType):
    word: Word
    is_plain = True

    def pack(self, datum: Any) -> Plain:
        kind = type(datum)
        if kind is self.word.python and (kind is not int or 0 <= datum < 2**63):
            return datum
        # Outside a job, as in a parameter, an id may be a string.
        return datum if kind is str and self.word.kept_as() is ID else self.word.convert(datum)

    def zero(self) -> Any:
        return self.word.python()

    def extreme(self, *, greatest: bool) -> Any:
        return self.word.kept_as().most if greatest else self.word.kept_as().least

    def describe(self) -> Any:
        return {FLOAT: "f64", INT: "i64", ID: "id", BOOL: "bool"}[self.word]

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        return rename(plain) if self.word is ID else plain

    def pack_all(self, data: Any) -> list[Plain]:
        """`array` checks the usual numbers many times faster than a loop would."""
        if self.word is not BOOL:
            with suppress(TypeError, OverflowError):
                code = {"f64": "d", "i64": "q", "u64": "Q"}[self.word.kept_as().native]
                return array(code, data).tolist()
        return [*map(self.pack, data)]


@dataclass(frozen=True)
class Text(DataType):
    python: type
    """This is `str` or `bytes`. A `str` may be a string id, which is kept as its number."""
    is_plain = True

    def pack(self, datum: Any) -> Plain:
        if isinstance(datum, NumberedId | NamedId) and self.python is str:
            return int(datum)
        if isinstance(datum, str) and self.python is str:
            # This refuses half of a surrogate pair, which the output could not hold.
            return datum.encode().decode()
        if isinstance(datum, bytes | bytearray) and self.python is bytes:
            return bytes(datum)
        raise mismatch(self.python.__name__, datum)

    def zero(self) -> Any:
        return self.python()

    def describe(self) -> Any:
        return "text" if self.python is str else "bytes"

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        return rename(plain) if type(plain) is int else plain


@dataclass(frozen=True)
class Member(DataType):
    """A member of an enum is kept by its name."""

    python: type[enum.Enum]

    def pack(self, datum: Any) -> Plain:
        if not isinstance(datum, self.python):
            raise mismatch(self.python.__name__, datum)
        if datum.name not in self.python.__members__:
            raise TypeError(f"{datum!r} has no name of its own")
        return datum.name

    def unpack(self, plain: Plain) -> Any:
        return self.python[plain]

    def zero(self) -> Any:
        return next(iter(self.python))

    def describe(self) -> Any:
        return "text"


@dataclass(frozen=True)
class FixedArray(DataType):
    of: ArrayOf

    def pack(self, datum: Any) -> Plain:
        return (datum if self._is_exact(datum) else self.of.convert(datum)).ravel().tolist()

    def assigned(self, datum: Any, is_constant: Callable[[Any], bool]) -> Any:
        return datum if self._is_exact(datum) and not is_constant(datum) else self.convert(datum)

    def _is_exact(self, datum: Any) -> bool:
        of = self.of
        return type(datum) is numpy.ndarray and datum.shape == of.shape and datum.dtype == of.dtype != object

    def unpack(self, plain: Plain) -> Any:
        dtype = object if self.of.item is ID and any(isinstance(it, str) for it in plain) else self.of.dtype
        return numpy.array(plain, dtype).reshape(self.of.shape)

    def zero(self) -> Any:
        return self.of.convert(0)

    def extreme(self, *, greatest: bool) -> Any:
        return self.of.convert(Number(self.of.item).extreme(greatest=greatest))

    def describe(self) -> Any:
        return {"list": Number(self.of.item).describe()}

    def parts(self) -> tuple[DataType, ...]:
        return (Number(self.of.item),)

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        return [*map(rename, plain)] if self.of.item is ID else plain


@dataclass(frozen=True)
class Collection(DataType):
    """A list, a set, a deque, or a tuple or an array of any length. A set is kept in ascending order."""

    python: Any
    item: DataType
    is_mutable = True

    @cached_property
    def is_plain(self) -> bool:  # type: ignore[override]
        return self.python is list and self.item.is_plain

    def pack(self, datum: Any) -> Plain:
        if type(datum) not in (list, set, tuple, frozenset):
            if isinstance(datum, str | bytes | abc.Mapping) or not isinstance(datum, abc.Iterable):
                raise mismatch(self.python.__name__, datum)
            if self.python is collections.deque and getattr(datum, "maxlen", None) is not None:
                raise TypeError("a deque[T] keeps no `maxlen`; annotate a bare deque, which does")
            datum = datum.tolist() if isinstance(datum, numpy.ndarray) else list(datum)
        item = self.item
        plain = item.pack_all(datum) if isinstance(item, Number) else [*map(item.pack, datum)]
        if self.python in (set, frozenset):
            if isinstance(item, Number) and item.word is not FLOAT:
                return sorted(plain if isinstance(datum, abc.Set) else set(plain))
            plain.sort(key=order)
        return plain

    def unpack(self, plain: Plain) -> Any:
        if self.is_plain:
            return plain
        items = plain if self.item.is_plain else [*map(self.item.unpack, plain)]
        return numpy.array(items) if self.python is numpy.ndarray else self.python(items)

    def zero(self) -> Any:
        return self.unpack([])

    def describe(self) -> Any:
        return {"list": self.item.describe()}

    def parts(self) -> tuple[DataType, ...]:
        return (self.item,)

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        return [self.item.renamed(it, rename) for it in plain]


@dataclass(frozen=True)
class Dictionary(DataType):
    """It is kept as a list of pairs, in its own order."""

    python: Any
    key: DataType
    value: DataType
    is_mutable = True

    def pack(self, datum: Any) -> Plain:
        if not isinstance(datum, abc.Mapping):
            raise mismatch(self.python.__name__, datum)
        if self.python is collections.defaultdict and not self._keeps(
            getattr(datum, "default_factory", None)
        ):
            raise TypeError(
                "a defaultdict[K, V] defaults to V's zero; for another, annotate a bare defaultdict"
            )
        keys, values = (
            of.pack_all(data) if isinstance(of, Number) else map(of.pack, data)
            for of, data in ((self.key, [*datum]), (self.value, [*datum.values()]))
        )
        return [*zip(keys, values, strict=True)]

    def _keeps(self, factory: Callable[[], Any] | None) -> bool:
        of = self.value
        return factory is None or factory == of.zero or bool(of.pack(factory()) == of.pack(of.zero()))

    def unpack(self, plain: Plain) -> Any:
        if not (self.key.is_plain and self.value.is_plain):
            plain = [(self.key.unpack(key), self.value.unpack(value)) for key, value in plain]
        if self.python is collections.defaultdict:
            return collections.defaultdict(self.value.zero, plain)
        return dict(plain) if self.python is dict else self.python(dict(plain))

    def zero(self) -> Any:
        return self.unpack([])

    def describe(self) -> Any:
        entry = [["key", self.key.describe()], ["value", self.value.describe()]]
        # Most readers of Parquet take only simple keys in a map.
        is_simple = isinstance(entry[0][1], str) and not isinstance(self.key, Untyped)
        return {"map": entry} if is_simple else {"list": {"record": entry}}

    def parts(self) -> tuple[DataType, ...]:
        return self.key, self.value

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        return [(self.key.renamed(key, rename), self.value.renamed(value, rename)) for key, value in plain]


@dataclass(frozen=True)
class Record(DataType):
    """A tuple of a fixed length, a `NamedTuple`, a dataclass or a `TypedDict`."""

    python: Any
    names: tuple[str, ...]
    fields: tuple[DataType, ...]

    @cached_property
    def is_plain(self) -> bool:  # type: ignore[override]
        return self.python is tuple and self._has_plain_fields

    @cached_property
    def is_mutable(self) -> bool:  # type: ignore[override]
        return not issubclass(self.python, tuple) or any(it.is_mutable for it in self.fields)

    @cached_property
    def _has_plain_fields(self) -> bool:
        return all(it.is_plain for it in self.fields)

    def pack(self, datum: Any) -> Plain:
        return tuple([of.pack(field) for of, field in zip(self.fields, self._split(datum), strict=False)])

    def assigned(self, datum: Any, is_constant: Callable[[Any], bool]) -> Any:
        if not issubclass(self.python, tuple):
            return datum
        fields = zip(self.fields, self._split(datum), strict=False)
        return self._join([of.assigned(field, is_constant) for of, field in fields])

    def _split(self, datum: Any) -> Any:
        if issubclass(self.python, dict):
            datum = [datum[name] for name in self.names]
        elif not isinstance(datum, (tuple, list) if self.python is tuple else self.python):
            raise mismatch(self.python.__name__, datum)
        elif not issubclass(self.python, tuple):
            if type(datum) is not self.python:
                raise TypeError(
                    f"{mismatch(self.python.__name__, datum)}; annotate a union of the subclasses"
                )
            datum = [getattr(datum, name) for name in self.names]
        if len(datum) != len(self.fields):
            raise TypeError(f"expected a tuple of {len(self.fields)}, found one of {len(datum)}")
        return datum

    def unpack(self, plain: Plain) -> Any:
        if not self._has_plain_fields:
            plain = [of.unpack(field) for of, field in zip(self.fields, plain, strict=False)]
        return self._join(plain)

    def _join(self, fields: Any) -> Any:
        if issubclass(self.python, tuple):
            return tuple.__new__(self.python, fields)
        if issubclass(self.python, dict):
            return dict(zip(self.names, fields, strict=True))
        datum = object.__new__(self.python)
        for name, field in zip(self.names, fields, strict=True):
            object.__setattr__(datum, name, field)
        return datum

    def zero(self) -> Any:
        """The fields of a dataclass start as their defaults, where they have any."""
        fields = {name: of.zero() for name, of in zip(self.names, self.fields, strict=True)}
        for field in dataclasses.fields(self.python) if dataclasses.is_dataclass(self.python) else ():
            if field.default_factory is not dataclasses.MISSING:
                fields[field.name] = field.default_factory()
            elif field.default is not dataclasses.MISSING:
                fields[field.name] = field.default
        return self._join(fields.values())

    def extreme(self, *, greatest: bool) -> Any:
        return self._join([of.extreme(greatest=greatest) for of in self.fields])

    def describe(self) -> Any:
        return {"record": [[name, of.describe()] for name, of in zip(self.names, self.fields, strict=True)]}

    def parts(self) -> tuple[DataType, ...]:
        return self.fields

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        return tuple(of.renamed(field, rename) for of, field in zip(self.fields, plain, strict=True))


@dataclass(frozen=True)
class Optional(DataType):
    present: DataType

    @cached_property
    def is_plain(self) -> bool:  # type: ignore[override]
        return self.present.is_plain

    @cached_property
    def is_mutable(self) -> bool:  # type: ignore[override]
        return self.present.is_mutable

    def pack(self, datum: Any) -> Plain:
        return None if datum is None else self.present.pack(datum)

    def unpack(self, plain: Plain) -> Any:
        return None if plain is None else self.present.unpack(plain)

    def assigned(self, datum: Any, is_constant: Callable[[Any], bool]) -> Any:
        return None if datum is None else self.present.assigned(datum, is_constant)

    def zero(self) -> Any:
        return None

    def describe(self) -> Any:
        return {"optional": self.present.describe()}

    def parts(self) -> tuple[DataType, ...]:
        return (self.present,)

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        return None if plain is None else self.present.renamed(plain, rename)


def class_of(of: DataType) -> Any:
    return of.word.python if isinstance(of, Number) else getattr(of, "python", None)


@dataclass(frozen=True)
class Choice(DataType):
    """A union is kept as a record that has a field for each alternative, and None in all but one."""

    record: Record
    is_mutable = True

    def pack(self, datum: Any) -> Plain:
        """The datum's own class comes first, since a list would take a tuple too, and an int a bool."""
        alternatives = enumerate(self.record.fields)
        for nth, of in sorted(alternatives, key=lambda it: class_of(it[1].parts()[0]) is not type(datum)):
            with suppress(TypeError, ValueError, KeyError):
                if (plain := of.pack(datum)) is not None:
                    return tuple(plain if it == nth else None for it in range(len(self.record.fields)))
        raise mismatch(" or ".join(self.record.names), datum)

    def unpack(self, plain: Plain) -> Any:
        return next(it for it in self.record.unpack(plain) if it is not None)

    def zero(self) -> Any:
        return self.record.fields[0].parts()[0].zero()

    def describe(self) -> Any:
        return self.record.describe()

    def parts(self) -> tuple[DataType, ...]:
        return (self.record,)

    def renamed(self, plain: Plain, rename: Rename) -> Plain:
        return self.record.renamed(plain, rename)


@dataclass(frozen=True)
class Pickled(DataType):
    """Any other object."""

    hint: Any
    is_mutable = True

    def pack(self, datum: Any) -> Plain:
        try:
            return pickle.dumps(datum)
        except (pickle.PicklingError, AttributeError):
            # pickle cannot name a class that was defined within a function.
            import cloudpickle

            return cloudpickle.dumps(datum)

    def unpack(self, plain: Plain) -> Any:
        return pickle.loads(plain)

    def zero(self) -> Any:
        kind = get_origin(self.hint) or self.hint
        return (
            kind()
            if kind in (tuple, collections.Counter, *COLLECTIONS.values(), *DICTIONARIES.values())
            else None
        )

    def describe(self) -> Any:
        return "bytes"


class ShownPickled(Pickled):
    """In an aggregator such an object is kept behind its `repr`, which a report has in its place."""

    def pack(self, datum: Any) -> Plain:
        text = datum if isinstance(datum, str) else repr(datum)
        return text[:MOST_SHOWN_CHARACTERS], super().pack(datum)

    def unpack(self, plain: Plain) -> Any:
        return super().unpack(plain[1])

    def describe(self) -> Any:
        return "text"


class Untyped(Pickled):
    """In a value such an object is kept behind its JSON, which the output has in its place."""

    def pack(self, datum: Any) -> Plain:
        return json_parts(datum), super().pack(datum)

    def unpack(self, plain: Plain) -> Any:
        return super().unpack(plain[1])

    def describe(self) -> Any:
        return "json"


def aggregated_type_of(hint: Any) -> DataType:
    """A report has any map's keys as strings, so a `Counter` need not say what it counts."""
    if (get_origin(hint) or hint) is collections.Counter and not get_args(hint):
        return Dictionary(collections.Counter, ShownPickled(Any), Number(INT))
    return ShownPickled(hint) if isinstance(of := datatype_of(hint), Pickled) else of


COLLECTIONS: dict[Any, Any] = {it: it for it in (list, set, frozenset, collections.deque)} | {
    abc.Sequence: list,
    abc.Iterable: list,
    abc.Collection: list,
    abc.Set: set,
}
DICTIONARIES: dict[Any, Any] = {it: it for it in (dict, collections.defaultdict, collections.OrderedDict)} | {
    abc.Mapping: dict
}


def datatype_of(hint: Any, *, is_output: bool = False, within: tuple[Any, ...] = ()) -> DataType:
    """`within` has the records of which this is a field."""

    def of(part: Any) -> DataType:
        return datatype_of(part, is_output=is_output, within=(*within, hint))

    origin, arguments = get_origin(hint), get_args(hint)
    if field := field_for(hint):
        return Number(field) if isinstance(field, Word) else FixedArray(field)
    if origin is Annotated:
        return of(arguments[0])
    if isinstance(hint, typing.NewType):
        return of(hint.__supertype__)
    if type(hint).__name__ == "TypeAliasType" and hint not in within:
        return of(hint.__value__)
    if origin in (typing.Union, types.UnionType, Literal):
        kinds = list(dict.fromkeys(map(type, arguments) if origin is Literal else arguments))
        present = [it for it in kinds if it is not type(None) and not (it is int and float in kinds)]
        alternatives = [(it, of(it)) for it in present]
        if alternatives:
            either = alternatives[0][1] if len(alternatives) == 1 else choice_of(alternatives)
            return Optional(either) if type(None) in kinds else either
    if origin in COLLECTIONS and arguments:
        return Collection(COLLECTIONS[origin], of(arguments[0]))
    if origin is tuple and arguments[1:] == (...,):
        return Collection(tuple, of(arguments[0]))
    if origin is tuple and arguments:
        return Record(tuple, tuple(f"_{nth + 1}" for nth in range(len(arguments))), tuple(map(of, arguments)))
    if origin in DICTIONARIES and arguments:
        return Dictionary(DICTIONARIES[origin], of(arguments[0]), of(arguments[1]))
    if origin is collections.Counter and arguments:
        return Dictionary(origin, of(arguments[0]), Number(INT))
    if is_output and numpy.ndarray in (origin, hint):
        item = datatype_of(get_args(arguments[1])[0]) if arguments else None
        return Collection(numpy.ndarray, item if isinstance(item, Number) else Number(FLOAT))
    if isinstance(hint, type) and hint not in within:
        if hint in (str, bytes):
            return Text(hint)
        if issubclass(hint, enum.Enum):
            return Member(hint)
        for numpy_kind, word in (numpy.floating, FLOAT), (numpy.integer, INT), (numpy.bool_, BOOL):
            if issubclass(hint, numpy_kind):
                return Number(word)
        if names := fields_of(hint):
            hints = get_type_hints(hint, localns={hint.__name__: hint}, include_extras=True)
            return Record(hint, names, tuple(of(hints.get(name, Any)) for name in names))
    if hint in (None, type(None)):
        return Optional(Number(BOOL))
    return Untyped(hint) if is_output else Pickled(hint)


def fields_of(record: Any) -> tuple[str, ...]:
    if dataclasses.is_dataclass(record):
        return tuple(field.name for field in dataclasses.fields(record))
    return tuple(record.__annotations__ if typing.is_typeddict(record) else getattr(record, "_fields", ()))


def choice_of(alternatives: list[tuple[Any, DataType]]) -> Choice:
    names = tuple(getattr(hint, "__name__", "") for hint, _ in alternatives)
    if len(set(names) - {""}) < len(names):
        names = tuple(f"_{nth + 1}" for nth in range(len(names)))
    return Choice(Record(tuple, names, tuple(Optional(of) for _, of in alternatives)))
