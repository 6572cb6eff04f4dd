"""Tells whether a class's objects behave as the plain number or tuple that compiled code takes them for."""

import collections
from typing import Any

Model = collections.namedtuple("Model", "field")

NEVER_USED = {
    *("__module__", "__doc__", "__slots__", "__dict__", "__match_args__", "__class_getitem__", "__dir__"),
    *("__repr__", "__str__", "__format__", "__hash__", "__init_subclass__", "__setattr__", "__delattr__"),
    *("__reduce__", "__reduce_ex__", "__getnewargs__", "__getstate__", "__sizeof__"),
}
"""What no operation of a compiled program would consult in Python."""


def redefined_by(of: Any) -> str | None:
    """The name of something that the class does in its own way, if a compiled program could notice."""
    if not issubclass(of, tuple):
        number = float if issubclass(of, float) else int
        return None if of is bool else first_difference(of, number, {"__new__", "__init__"})
    # Arithmetic on tuples is refused.
    arithmetic = {"__add__", "__mul__", "__rmul__"}
    if not hasattr(of, "_fields"):
        return first_difference(of, tuple, {"__new__", "__init__", *arithmetic})
    if name := first_difference(of, tuple, {"__new__", *arithmetic}):
        return name
    made_as_usual = {
        "its metaclass": type(of).__call__ is type.__call__,
        "__new__": getattr(of.__new__, "__globals__", {}).get("__name__", "").startswith("namedtuple_"),
        **{name: code_of(of, name) is code_of(Model, name) for name in ("_make", "_replace")},
        **{name: is_field(of, nth, name) for nth, name in enumerate(of._fields)},
    }
    return next((name for name, is_usual in made_as_usual.items() if not is_usual), None)


def first_difference(of: type, base: type, ignored: set[str]) -> str | None:
    def definition(owner: type, name: str) -> Any:
        return next((vars(it)[name] for it in owner.__mro__ if name in vars(it)), None)

    special = {name for name in dir(base) if name.startswith("__")} | {"__bool__"}
    names = sorted(special - NEVER_USED - ignored)
    return next((name for name in names if definition(of, name) is not definition(base, name)), None)


def code_of(of: type, method: str) -> Any:
    return getattr(getattr(of, method, None), "__code__", None)


def is_field(of: Any, nth: int, name: str) -> bool:
    if type(getattr(of, name, None)) is not type(Model.field):
        return False
    return bool(getattr(tuple.__new__(of, range(len(of._fields))), name) == nth)
