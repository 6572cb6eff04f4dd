"""Runs a function compiled and as plain Python, and compares the kind and value of all that it `show`s."""

import ctypes
import math
import re
import runpy
import warnings
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import numpy
from llvmlite import ir
from numba.core import cgutils, types
from test_language import ALLOCATED, Case, compiled

from lockstep.compile import arithmetic, arrays, functions, kinds, references, unions
from lockstep.compile.emitter import NUMPY_CLASSES, Emitter, Value
from lockstep.compile.kinds import F64, I64, I128

HEAD = """\
import math, operator
from collections import Counter
import numpy
from traces import show
"""
KINDS = {bool: kinds.BOOL, int: kinds.INT, float: kinds.FLOAT, **NUMPY_CLASSES}
NAMES = {kinds.tag_for(kind): str(kind) for kind in KINDS.values()}
TRACE: list[tuple[int, str, Any]] = []
"""For each number that was shown: the axes of its array, its kind and its value."""
REFERENCES = ctypes.c_int64()
"""How many references to arrays the compiled code holds."""


def show(datum: Any) -> None:
    if isinstance(datum, tuple):
        for field in datum:
            show(field)
        return
    for number in datum.flat if isinstance(datum, numpy.ndarray) else [datum]:
        value = number.item() if isinstance(number, numpy.generic) else number
        TRACE.append((numpy.ndim(datum), str(KINDS.get(type(number), type(number))), value))


@ctypes.CFUNCTYPE(None, *[ctypes.c_int64] * 3, ctypes.c_uint64, ctypes.c_double)
def note(axes: int, tag: int, high: int, low: int, real: float) -> None:
    TRACE.append((axes, NAMES[tag], real if "float" in NAMES[tag] else high * 2**64 + low))


def compiled_show(emitter: Emitter, value: Value) -> Value:
    builder = emitter.builder

    def of_kind(it: Value) -> Value:
        shape = kinds.shape_of(it.type)
        with arrays.each(emitter, math.prod(shape)) as nth:
            number = arrays.item_of(emitter, it, nth)
            _, whole, real = arithmetic.parts_of(emitter, unions.plain(emitter, number))
            halves = [builder.trunc(half, I64) for half in (builder.ashr(whole, I128(64)), whole)]
            signature = ir.FunctionType(ir.VoidType(), [I64] * 4 + [F64])
            callback = I64(ctypes.cast(note, ctypes.c_void_p).value).inttoptr(signature.as_pointer())
            words = [I64(len(shape)), I64(kinds.tag_for(number.type)), *halves]
            builder.call(builder.select(cgutils.true_bit, callback, callback), [*words, real])
        return emitter.constant(None)

    if not isinstance((value := emitter.present(value)).type, types.BaseTuple):
        return unions.cases(emitter, of_kind, value)
    for field in emitter.unpack(value):
        compiled_show(emitter, field)
    return emitter.constant(None)


def tally(builder: ir.IRBuilder, block: Any, step: int) -> None:
    total = I64(ctypes.addressof(REFERENCES)).inttoptr(kinds.WORDS)
    change = builder.select(cgutils.is_null(builder, block), I64(0), I64(step))
    builder.store(builder.add(builder.load(total), change), total)


def tallied_new(builder: ir.IRBuilder, *arguments: Any, new: Any = references.new) -> Any:
    tally(builder, builder.extract_value(reference := new(builder, *arguments), 0), 1)
    return reference


def tallied_count(builder: ir.IRBuilder, block: Any, step: int, count: Any = references.count) -> None:
    tally(builder, block, step)
    count(builder, block, step)


def traced(function: Any, folder: Path) -> Any:
    """As `compiled`, with code that can `show` and that keeps `REFERENCES` up to date."""
    with (
        mock.patch.dict(functions.FUNCTIONS, {show: compiled_show}),
        mock.patch.multiple(references, new=tallied_new, count=tallied_count),
    ):
        return compiled(function, folder)


def are_alike(mine: tuple[int, str, Any], theirs: tuple[int, str, Any]) -> bool:
    """NumPy's floats may be rounded differently."""
    (*kind, one), (*other_kind, other) = mine, theirs
    if kind != other_kind or not isinstance(one, float):
        return mine == theirs
    is_close = "numpy" in mine[1] and one != other and math.isclose(one, other, rel_tol=1e-12)
    return is_close or repr(one) == repr(other)


def outcomes(source: str, cases: Iterable[Case], folder: Path) -> Iterator[tuple[Case, str]]:
    """Checks that the source's `function` never differs in silence, and that it frees its arrays.

    Gives "agrees" or "raises" for each case, or else why only the compiled function failed.
    """
    (file := folder / "traced.py").write_text(HEAD + source)
    calls = traced(runpy.run_path(str(file))["function"], folder)
    for case in cases:
        REFERENCES.value, ends, traces = 0, [], []
        for call in calls:
            TRACE.clear()
            with warnings.catch_warnings(action="ignore"):
                ends.append(call(case))
            traces.append(list(TRACE))
        ALLOCATED.clear()
        (mine, theirs), about = traces, f"{case} fails with {[it for it in ends if isinstance(it, str)]}"
        for nth, pair in enumerate(zip(mine, theirs, strict=False)):
            assert are_alike(*pair), f"{about}, and its number {nth} is {pair}"
        if isinstance(ends[0], Case):
            assert isinstance(ends[1], Case) and len(mine) == len(theirs), about
            assert REFERENCES.value == 0, f"{about}, with {REFERENCES.value} references"
            yield case, "agrees"
        else:
            assert len(mine) <= len(theirs), about
            is_shared = isinstance(ends[1], str) and len(mine) == len(theirs)
            yield case, "raises" if is_shared else re.sub(r" \([^(]*$", "", ends[0])
