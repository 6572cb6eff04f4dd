"""Pickles an instance of the user's own subclass of a built-in type, without running any of the user's code.

Left to itself, `pickle` calls such a class with the built-in type's arguments, and may drop its attributes.
"""

import copy
import enum
import functools
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from typing import Any

import numpy

from .modules import is_installed

FIXED: dict[type, Callable[[Any], Any]] = {
    **{it: vars(it)["__getnewargs__"] for it in (bytes, complex, float, int, str, tuple)},
    BaseException: lambda it: it.args,
    numpy.ndarray: lambda it: (numpy.ndarray.view(it, numpy.ndarray),),
    frozenset: lambda it: ({*frozenset.__iter__(it)},),
}
"""These give the arguments of the built-in type's `__new__`."""
CHANGING: dict[type, Callable[[Any], Any]] = {
    OrderedDict: lambda it: [*OrderedDict.items(it)],
    defaultdict: lambda it: (it.default_factory, [*dict.items(it)]),
    deque: lambda it: ([*deque.__iter__(it)], it.maxlen),
    dict: lambda it: ([*dict.items(it)],),
    list: lambda it: ([*list.__iter__(it)],),
    set: lambda it: ({*set.__iter__(it)},),
}
"""And these give the arguments of its `__init__`, or an ordered dictionary's items."""
HOOKS = {"__getnewargs__", "__getnewargs_ex__", "__getstate__", "__reduce__", "__reduce_ex__", "__setstate__"}
ITS_ITEMS = "its items"
"""These are the attributes of a dictionary that has set `self.__dict__ = self`."""


@functools.lru_cache(1024)
def built_in_base(kind: type) -> Any:
    """It is None for a class that says itself how it is pickled, as those of packages are taken to do."""
    if is_installed(kind.__module__) or issubclass(kind, enum.Enum) or "_fields" in vars(kind):
        return None
    for it in kind.__mro__:
        if it in FIXED or it in CHANGING:
            return it
        if it is not Counter and "_fields" not in vars(it) and not HOOKS.isdisjoint(vars(it)):
            return None
        # Some exceptions have fields that only their constructors set.
        if it.__module__ == "builtins" and it.__basicsize__ > BaseException.__basicsize__:
            return None
    return None


def reduction_of(found: Any) -> Any:
    kind: type = type(found)
    if (base := built_in_base(kind)) is None:
        return NotImplemented
    fixed, changing = (it[base](found) if base in it else () for it in (FIXED, CHANGING))
    state = base, changing, ITS_ITEMS if own_dictionary(found) is found else object.__getstate__(found)
    return new_instance, (base, kind, fixed), state, None, None, fill_instance


def own_dictionary(found: Any) -> Any:
    return vars(found) if type(found).__dictoffset__ else None


def new_instance(base: Any, kind: type, arguments: tuple[Any, ...]) -> Any:
    return arguments[0].view(kind) if base is numpy.ndarray else base.__new__(kind, *arguments)


def fill_instance(instance: Any, state: tuple[Any, ...]) -> None:
    base, content, attributes = state
    if base is OrderedDict:
        # Its `__init__` would call the subclass's `__setitem__`.
        for key, item in content:
            OrderedDict.__setitem__(instance, key, item)
    elif base in CHANGING:
        base.__init__(instance, *content)
    if attributes == ITS_ITEMS:
        attributes = None, {"__dict__": instance}
    in_dictionary, in_slots = attributes if isinstance(attributes, tuple) else (attributes, {})
    if in_dictionary:
        vars(instance).update(in_dictionary)
    for name, it in in_slots.items():
        object.__setattr__(instance, name, it)


def shallow_copy(found: Any) -> Any:
    if (reduction := reduction_of(found)) is NotImplemented:
        return copy.copy(found)
    fill_instance(instance := new_instance(*reduction[1]), reduction[2])
    return instance
