"""Compiles a program's functions with numba into one LLVM module, once for each set of argument types."""

import inspect
import re
import sys
import warnings
from typing import Any

import numpy
from numba.core import compiler, errors, registry

from ..definition import Definition
from ..source import CompileError, Place
from . import references, syntax
from .containers import bind, signature_of, with_checked_arguments
from .emitter import Emitter, Operation, Refusal, Value, check_plain
from .facts import Facts
from .functions import FUNCTIONS
from .host import Host
from .translate import Translation


class Compiler:
    def __init__(self, program: Definition, known: Facts, met: Facts, *, has_opaque_ids: bool) -> None:
        # Code is only written out and never loaded here, so nothing depends on this process or its CPU.
        self.context = registry.cpu_target.target_context.with_aot_codegen("program").subtarget(
            enable_nrt=True
        )
        self.context.refresh()
        self.context.nrt = references.Counter(self.context)
        self.context.known, self.context.met = known, met
        self.context.operation_for = self.operation_for
        self.context.subclassed, self.context.has_opaque_ids = {}, has_opaque_ids
        self.context.arrays_of_ids = set()
        self.library = self.context.codegen().create_library("program")
        self.host = Host(program, self.operation_for)
        self.aggregator = self.host.aggregator
        self.operations: dict[Any, Operation | None] = {}
        """For the user's functions. None while one is being translated."""
        self.assigning: set[Any] = set()

    def note_constant(self, datum: Any, name: str) -> None:
        """Keeps the names of numbers whose class makes a difference in Python."""
        if isinstance(datum, tuple):
            for item in datum:
                self.note_constant(item, name)
        elif isinstance(datum, int | float) and type(datum) not in (bool, int, float, numpy.float64):
            self.context.subclassed.setdefault(int if isinstance(datum, int) else float, name)

    def note_defaults(self, function: Any) -> None:
        for parameter in signature_of(function).parameters.values():
            self.note_constant(parameter.default, parameter.name)

    def operation_for(self, function: Any) -> Operation:
        name = getattr(function, "__name__", repr(function))
        if function is print or function is breakpoint:
            raise Refusal(f"{name} works only in the interpreter; take it out to compile the program")
        if isinstance(function, type) and hasattr(function, "_fields"):
            check_plain(function)
            self.note_defaults(function)
            return lambda emitter, *arguments, **keywords: emitter.pack(
                bind(name, function, emitter, arguments, keywords), function
            )
        if callable(function) and (operation := FUNCTIONS.get(function)):
            return with_checked_arguments(name, operation)
        if not inspect.isfunction(function) or is_standard(function):
            raise Refusal(f"{name} cannot be called like this in a compiled program; see docs/programs.md")
        if function not in self.operations:
            self.operations[function] = None
            self.note_defaults(function)
            source, outside = syntax.definition_of(function), syntax.surroundings_of(function)
            translation = Translation(self, source, Place.of(function).file, outside)
            self.operations[function] = self.operation_from(translation)
            self.assigning.update([function] if translation.assignments else [])
        if not (call := self.operations[function]):
            raise Refusal(f"{name} calls itself, which a compiled function cannot; use a loop")
        return lambda emitter, *arguments, **keywords: call(
            emitter, *bind(name, function, emitter, arguments, keywords)
        )

    def operation_from(self, translation: Translation) -> Operation:
        compiled: dict[tuple[Any, ...], Any] = {}

        def call(emitter: Emitter, *arguments: Value) -> Value:
            of = tuple(argument.type for argument in arguments)
            if of not in compiled:
                compiled[of] = self.compile(translation, of)
            descriptor, signature = compiled[of].fndesc, compiled[of].signature
            result = emitter.context.call_internal(
                emitter.builder, descriptor, signature, [each.ir for each in arguments]
            )
            return emitter.own(Value(signature.return_type, result))

        return call

    def compile(self, translation: Translation, arguments: tuple[Any, ...]) -> Any:
        flags = compiler.Flags()
        flags.no_compile = flags.no_cpython_wrapper = flags.no_cfunc_wrapper = True
        flags.nrt = True
        typing_context, function = self.context.typing_context, translation.function
        try:
            with warnings.catch_warnings(action="ignore", category=errors.NumbaWarning):
                return compiler.compile_extra(
                    typing_context, self.context, function, arguments, None, flags, {}, self.library
                )
        except errors.NumbaError as error:
            refusals = [site.refusal for site in translation.sites if site.refusal]
            raise (refusals[0] if refusals else explain(error, translation.place)) from None


def is_standard(function: Any) -> bool:
    """Whether it is of the standard library or NumPy, into whose source a refusal should not point."""
    return (function.__module__ or "").partition(".")[0] in {*sys.stdlib_module_names, "numpy"}


def explain(error: errors.NumbaError, function: Place) -> CompileError:
    """What is left for numba itself to refuse is a variable or a result without a single type."""
    text = re.sub(r"\x1b\[[0-9;]*m", "", str(error))
    line = re.search(r'File "[^"]*", line (\d+)', text)
    place = Place(function.file, int(line[1])) if line else function
    if clash := re.search(r"Cannot unify (.*) and (.*) for '[^ ]*'", text):
        return CompileError(place, f"a variable here is sometimes {clash[1]} and sometimes {clash[2]}")
    if clash := re.search(r"Can't unify return type from the following types: (.*)", text):
        return CompileError(place, f"this function returns different types: {clash[1]}")
    reasons = [line for line in text.splitlines() if line and not line.startswith("Failed in")]
    return CompileError(place, reasons[0])
