"""Pickles a program with the user's own code by value. Installed packages are only named.

The same script gives the same bytes in any process, as a job is recognised by its code's hash. Loading runs
none of the user's hooks again, since what they did the first time is in the pickle.
"""

import dataclasses
import enum
import functools
import gc
import io
import itertools
import marshal
import math
import os
import pickle
import random
import sys
import threading
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from types import CodeType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any

import cloudpickle
import numpy

from .caches import fill_cached, new_cached
from .datatypes import MARSHAL_VERSION
from .libraries import is_a
from .modules import fill_module, is_installed, new_module, variables_of
from .subclasses import reduction_of
from .surroundings import CACHED_FUNCTION, attributes_of, has_identity, parts_of

DISPATCHER = functools.singledispatch(len).__code__  # type: ignore[attr-defined]
_registering = threading.Lock()


def dumps(root: Any, constants: Collection[Any] = ()) -> bytes:
    """Those of the `constants` that are within `root` are listed after it, with its classes and functions."""
    with own_modules_by_value():
        try:
            return RepeatablePickler(constants).whole(root)
        except Exception:
            # Trying each variable of each module takes long, so that is done only where one is to blame.
            return SparingPickler(constants).whole(root)


def loads(pickled: bytes) -> tuple[Any, list[Any]]:
    """Gives the root and the constants."""
    loader, last_steps = Unpickler(io.BytesIO(pickled)), []
    root = loader.load()
    while steps := loader.load():
        last_steps += steps
    for step, *arguments in last_steps:
        step(*arguments)
    return root, loader.load()


@contextmanager
def own_modules_by_value() -> Iterator[None]:
    with _registering:
        registered = cloudpickle.list_registry_pickle_by_value()
        own = [
            module
            for name, module in list(sys.modules.items())
            if type(module) is ModuleType and module.__name__ == name and name not in registered
            if getattr(module, "__file__", None) and not is_installed(name)
        ]
        for module in own:
            cloudpickle.register_pickle_by_value(module)
        try:
            yield
        finally:
            for module in own:
                cloudpickle.unregister_pickle_by_value(module)


class Unpickler(pickle.Unpickler):
    def persistent_load(self, found: Any) -> Any:
        return found


class RepeatablePickler(cloudpickle.Pickler):
    def __init__(self, constants: Collection[Any]) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file)
        self._classes: dict[type, str] = {}
        self._constants = {*map(id, constants)}
        self._met: list[Any] = []
        """It has met these constants, and these classes and functions of the user's."""
        self._stand_ins: dict[Any, Any] = {}
        self._refilled: dict[int, Any] = {}
        """It has looked at the keys of these."""
        self._last_steps: list[tuple[Any, ...]] = []
        """These calls are made once all has been loaded."""

    def whole(self, root: Any) -> bytes:
        self.dump(root)
        while self._last_steps:
            steps, self._last_steps = self._last_steps, []
            self.dump(steps)
        self.dump([])
        self.dump([*self._met])
        return self._file.getvalue()

    def persistent_id(self, found: Any) -> Any:
        """Neither the order of a set nor whether equal strings are one object may show in the bytes."""
        kind = type(found)
        if kind is str:
            return self._stand_ins.setdefault(found, found)
        if (kind is dict or kind is set) and id(found) not in self._refilled:
            self._refilled[id(found)] = found
            if any(map(has_its_own_hash, {*map(type, found)})):
                items = [*found.items()] if kind is dict else sorted(found, key=sorting_key)
                self._last_steps.append((refill, found, items))
        if kind is set or kind is frozenset:
            return self._stand_ins.setdefault(id(found), SortedSet(found))
        if kind is float and id(found) in self._constants:
            return self._stand_ins.setdefault(id(found), OneFloat(found))
        return None

    def reducer_override(self, found: Any) -> Any:
        if id(found) in self._constants or isinstance(found, type | FunctionType) and has_identity(found):
            self._met.append(found)
        if is_own_module(found):
            package = sys.modules.get(found.__name__.rpartition(".")[0])
            arguments = found.__name__, hasattr(found, "__path__"), package
            return new_module, arguments, self._state_of_module(found), None, None, fill_module
        if isinstance(found, CACHED_FUNCTION) and not is_installed(found.__module__):
            return new_cached, (found.cache_parameters(),), found.__wrapped__, None, None, fill_cached
        if isinstance(found, FunctionType) and found.__code__ is DISPATCHER and has_identity(found):
            # `singledispatch` has a cache of weak references, which cannot be pickled.
            return new_dispatcher, (), [*vars(found)["registry"].items()], None, None, fill_dispatcher
        if type(found) is functools.cached_property:
            # In Python 3.11 it has a lock, which cannot be pickled.
            return type(found), (found.func,), {"attrname": found.attrname}
        if isinstance(found, CodeType):
            # cloudpickle would leave out the file's name, which a traceback needs.
            bare = found.replace(co_consts=(), co_filename=plain_path(found.co_filename))
            return new_code, (marshal.dumps(bare, MARSHAL_VERSION), [*found.co_consts])
        # Copies of one generator would give the vertices of all interpreters the same numbers.
        if type(found) is random.Random or is_a(found, "numpy.random", "RandomState"):
            return type(found), ()
        if is_a(found, "numpy.random", "Generator"):
            return sys.modules["numpy.random"].default_rng, ()
        if is_a(found, "numpy", "finfo"):
            # NumPy's own pickle of it cannot be loaded.
            return type(found), (found.dtype,)
        if found is dataclasses.MISSING:
            return getattr, (dataclasses, "MISSING")
        reduced = super().reducer_override(found)
        if reduced is NotImplemented:
            return reduction_of(found)
        if isinstance(found, FunctionType):
            make_plain(reduced[1][1])
        elif "skeleton" in reduced[0].__name__:
            return self._reduced_class(found, *reduced)
        return reduced

    def _state_of_module(self, module: ModuleType) -> tuple[dict[str, Any], dict[str, str]]:
        return make_plain(variables_of(module)), {}

    def _reduced_class(self, kind: type, make: Any, arguments: Any, state: Any, *rest: Any) -> Any:
        """It is given cloudpickle's reduction, which makes an empty class and then sets its attributes."""
        # cloudpickle names each class by a random number.
        arguments, attributes = [*arguments], state[0]
        arguments[-2] = self._classes.setdefault(kind, f"class {len(self._classes)}")
        # `pickle` leaves this in a class, once it has met an instance.
        attributes.pop("__slotnames__", None)
        # cloudpickle leaves out the descriptors of slots, but for those with private names.
        for name in [name for name, it in attributes.items() if isinstance(it, MemberDescriptorType)]:
            del attributes[name]
        hooks = ["__init_subclass__"] + ["__new__", "__init__", "__prepare__", "__setattr__"] * issubclass(
            kind, type
        )
        self._last_steps += [(setattr, kind, it, attributes.pop(it)) for it in hooks if it in attributes]
        # A method may lead to a set of the class's instances, which is filled before the class is.
        first_steps = [Call(setattr, kind, it, attributes[it]) for it in needed_for_keys(kind, attributes)]
        if issubclass(kind, enum.Enum):
            # cloudpickle leaves out the aliases, and the members' attributes.
            arguments[3] = members_of(kind)
            if "__init__" in arguments[3] and "__init__" not in attributes:
                self._last_steps.append((delattr, kind, "__init__"))
            for name, member in kind.__members__.items():
                attributes.pop(name, None)
                first_steps.append(Call(fill_member, kind, name, {**vars(member)}))
        return make, tuple(arguments), Call(after, first_steps, state), *rest


class SparingPickler(RepeatablePickler):
    """Leaves behind the variables of a module that cannot be pickled."""

    def _state_of_module(self, module: ModuleType) -> tuple[dict[str, Any], dict[str, str]]:
        variables, left_behind = super()._state_of_module(module)
        for name in [*variables]:
            try:
                TrialPickler(()).whole(variables[name])
            except Exception as error:
                left_behind[name] = str(error)
                del variables[name]
        return variables, left_behind


class TrialPickler(RepeatablePickler):
    def _state_of_module(self, module: ModuleType) -> tuple[dict[str, Any], dict[str, str]]:
        return {}, {}


class Call:
    """Loading it makes the call, and gives its result."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduction = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


def after(_steps: Any, result: Any) -> Any:
    return result


def has_its_own_hash(kind: type) -> bool:
    return not is_installed(kind.__module__) and isinstance(kind.__hash__, FunctionType)


def refill(table: Any, items: list[Any]) -> None:
    """In a cycle, a key may have been hashed before it or its class had all attributes."""
    table.clear()
    table.update(items)


def needed_for_keys(kind: type, attributes: dict[str, Any]) -> list[str]:
    """Gives those of a class's attributes that it takes to load an instance and put it into a set."""
    methods = ["__new__"] * issubclass(kind, tuple) + ["__hash__", "__eq__", "__setstate__"]
    # The `__setstate__` of a dataclass with slots asks for its fields.
    methods += ["__dataclass_fields__"] * ("__setstate__" in attributes)
    names = [it for it in methods if it in attributes]
    # The list grows meanwhile.
    for name in names:
        for function in attributes[name], *parts_of(attributes[name]):
            named = function.__code__.co_names if isinstance(function, FunctionType) else ()
            names += [it for it in named if it in attributes and it not in names]
    return names


def members_of(kind: Any) -> dict[str, Any]:
    """Gives the body of an enum with the same members, which runs none of the user's code to make them."""
    values = {name: it._value_ for name, it in kind.__members__.items()}
    mixed_in = kind._member_type_
    if not values or mixed_in.__new__ is not object.__new__ and not hasattr(mixed_in, "__getnewargs__"):
        return values
    content_of = getattr(mixed_in, "__getnewargs__", lambda _: ())
    members = {name: [value, content_of(kind[name])] for name, value in values.items()}
    return {"__new__": new_member, "__init__": leave_as_it_is, **members}


def new_member(kind: Any, given: Any) -> Any:
    # An enum of tuples wraps what it is given in one more.
    value, content = given[0] if kind._member_type_ is tuple else given
    member = kind._member_type_.__new__(kind, *content)
    vars(member)["_value_"] = value
    return member


def leave_as_it_is(*_: Any) -> None:
    pass


class OneFloat:
    """Each mention of it is loaded as the same object, whereas a plain float is loaded anew each time."""

    def __init__(self, number: float) -> None:
        self._number = number

    def __reduce__(self) -> tuple[Any, ...]:
        for module, name in itertools.product((math, numpy), ("inf", "nan")):
            if getattr(module, name) is self._number:
                return getattr, (module, name)
        return float.fromhex, (self._number.hex(),)


class SortedSet:
    """It is loaded as the set that it was made of."""

    def __init__(self, items: set[Any] | frozenset[Any]) -> None:
        self._items = items

    def __reduce__(self) -> tuple[Any, ...]:
        is_simple = {*map(type, self._items)} in ({str}, {bytes}, {int})
        items = sorted(self._items) if is_simple else sorted(self._items, key=sorting_key)
        # An item may lead back to its set.
        return (set, (), items, None, None, set.update) if type(self._items) is set else (frozenset, (items,))


def sorting_key(item: Any) -> str:
    """An object's own `repr` would run the user's code, and the default one has an address."""
    if isinstance(item, tuple | frozenset):
        parts = [*map(sorting_key, item)]
        return repr(parts if isinstance(item, tuple) else sorted(parts))
    if isinstance(item, type | FunctionType):
        return f"{item.__module__}.{item.__qualname__}"
    if isinstance(item, enum.Enum):
        return f"{type(item).__qualname__}.{item.name}"
    if is_installed(type(item).__module__):
        return repr(item)
    simple = (it for it in attributes_of(item).values() if isinstance(it, str | bytes | int | float))
    return repr([type(item).__qualname__, *simple])


def is_own_module(found: Any) -> bool:
    is_imported = type(found) is ModuleType and sys.modules.get(found.__name__) is found
    return is_imported and not is_installed(found.__name__)


def plain_path(file: str) -> str:
    """Gives one spelling of a file's path. Code that has no file has a name such as `<stdin>`."""
    return file if file.startswith("<") else os.path.abspath(file)


def make_plain(variables: dict[str, Any]) -> dict[str, Any]:
    if isinstance(file := variables.get("__file__"), str):
        variables["__file__"] = plain_path(file)
    return variables


def new_code(bare: bytes, constants: list[Any]) -> Any:
    """The constants are apart, because the repeatable version of `marshal` takes no slice."""
    return marshal.loads(bare).replace(co_consts=tuple(constants))


def new_dispatcher() -> Any:
    return functools.singledispatch(lambda *_: NotImplemented)


def fill_dispatcher(dispatcher: Any, registry: list[tuple[type, Any]]) -> None:
    for kind, function in registry:
        dispatcher.register(kind, function)


def fill_member(kind: type[enum.Enum], name: str, attributes: dict[str, Any]) -> None:
    vars(kind[name]).update(attributes)


def put_in_order(subclasses: list[type]) -> None:
    """Assigning its bases makes a class the last of their `__subclasses__()`."""
    # A class that is reached through its own base is made twice, and the spare must go.
    gc.collect()
    for kind in subclasses:
        kind.__bases__ = kind.__bases__
