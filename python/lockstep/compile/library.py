"""Makes a program's shared library: its manifest, its C entry points, and the linking.

The same source gives the same bytes in any process and folder, as a job is recognised by its code's hash.
"""

import inspect
import json
import math
import os
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from llvmlite import binding, ir
from numba.core.compiler_lock import global_compiler_lock

from .. import layout
from ..definition import Parameter, Program
from ..errors import UsageError
from ..folds import Max, Min, Sum
from ..layout import ID, MAX_WORDS, Layout
from ..source import CompileError, Place
from . import host
from .compiler import Compiler
from .emitter import (
    F64,
    FAILED,
    FLOAT,
    I64,
    NONE,
    TEXT,
    WORDS,
    Emitter,
    Handle,
    Refusal,
    Value,
    begin_function,
)
from .host import Call, Callback

ABSENT = {layout.FLOAT: math.nan, layout.INT: layout.INT.least}
"""What the executor passes for a parameter that is None."""


def write_library(program: Program, library: str | os.PathLike[str]) -> None:
    with global_compiler_lock:
        code = object_code(EntryPoints(program).finish())
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "program.o")).write_bytes(code)
        command = [
            "cc",
            "-shared",
            "-s",
            "-static-libgcc",
            "-Wl,-z,defs",
            "-o",
            os.fspath(library),
            str(file),
            "-lm",
        ]
        try:
            subprocess.run(command, check=True, capture_output=True, text=True)
        except FileNotFoundError:
            raise UsageError("linking a program needs `cc`; install a C compiler such as gcc") from None
        except subprocess.CalledProcessError as error:
            raise UsageError(f"cc could not link {program.name}: {error.stderr.strip()}") from None


def object_code(assembly: str) -> bytes:
    module = binding.parse_assembly(assembly)
    # numba's names count what this process has compiled before, so they must leave no trace.
    for nth, symbol in enumerate([*module.functions, *module.global_variables]):
        if not symbol.is_declaration and not symbol.name.startswith(("lockstep_", "llvm.")):
            symbol.name, symbol.linkage = f"private.{nth}", "private"
    machine = binding.Target.from_triple(module.triple).create_target_machine(
        opt=3, reloc="pic", codemodel="small"
    )
    passes = binding.create_pass_builder(machine, binding.create_pipeline_tuning_options(speed_level=3))
    passes.getModulePassManager().run(module, passes)
    return bytes(machine.emit_object(module))


class EntryPoints:
    def __init__(self, program: Program) -> None:
        self.program, self.compiler = program, Compiler(program)
        self.host = self.compiler.host
        self.module = self.compiler.context.create_module("entry points")

    def finish(self) -> str:
        """The whole library as LLVM assembly."""
        program = self.program
        self.export("compute", program.function, self.compute, WORDS)
        if program.combiner:
            self.export("combine", program.function, self.combine, WORDS, WORDS)
        if self.host.aggregators:
            self.export("fold_aggregates", program.function, self.fold_aggregates, WORDS, WORDS)
        if program.along_edge:
            self.export("along_edge", program.along_edge, self.along_edge, WORDS, WORDS, F64)
        if program.priority:
            self.export("priority", program.priority, self.priority, WORDS, WORDS, WORDS)
        text = bytearray(json.dumps(self.manifest()).encode() + b"\0")
        manifest = ir.GlobalVariable(self.module, ir.ArrayType(TEXT.pointee, len(text)), "lockstep_manifest")
        manifest.initializer, manifest.global_constant = manifest.value_type(text), True
        self.compiler.library.add_ir_module(self.module)
        return str(self.compiler.library.get_llvm_str())

    def export(self, name: str, written: Any, write_body: Callable[..., None], *parameters: ir.Type) -> None:
        """Adds a C function that returns null, or the text of its failure."""
        context = self.compiler.context
        of = [FLOAT if parameter is F64 else Handle("words") for parameter in parameters]
        builder = begin_function(context, self.module, name, of)
        place = Place.of(written if inspect.isfunction(written) else self.program.function)
        try:
            write_body(Emitter(context, builder, place), *context.call_conv.get_arguments(builder.function))
        except Refusal as refusal:
            raise CompileError(place, str(refusal)) from None
        context.call_conv.return_native_none(builder)

        outer = ir.Function(self.module, ir.FunctionType(TEXT, parameters), f"lockstep_{name}")
        emitter = Emitter(context, caller := ir.IRBuilder(outer.append_basic_block()), place)
        status, _ = context.call_conv.call_function(caller, builder.function, NONE, of, outer.args)
        with caller.if_then(status.is_error, likely=False):
            ours, text = (
                caller.icmp_signed("==", status.code, FAILED),
                caller.bitcast(status.excinfoptr, TEXT),
            )
            caller.ret(caller.select(ours, text, emitter.text(f"an exception was raised ({place})")))
        caller.ret(TEXT(None))

    def compute(self, emitter: Emitter, call: Any) -> None:
        words, arguments = host.pointer(emitter, call, Call.PARAMETERS), {}
        for parameter in self.program.parameters:
            arguments[parameter.name] = read_parameter(emitter, parameter, words)
            words = host.word_at(emitter, words, 2 if parameter.is_set else 1)
        vertex, messages = (Value(Handle(name, self.host), call) for name in ("vertex", "messages"))
        self.compiler.operation_for(self.program.function)(emitter, vertex, messages, **arguments)

    def combine(self, emitter: Emitter, into: Any, message: Any) -> None:
        assert self.program.combiner
        self.host.merge(emitter, self.program.combiner, into, message)

    def fold_aggregates(self, emitter: Emitter, into: Any, item: Any) -> None:
        for fold, first in self.host.aggregators.items():
            self.host.merge(
                emitter, fold, host.word_at(emitter, into, first), host.word_at(emitter, item, first)
            )

    def along_edge(self, emitter: Emitter, _parameters: Any, words: Any, weight: Any) -> None:
        message = host.load(emitter, self.program.message, words)
        changed = self.compiler.operation_for(self.program.along_edge)(emitter, message, Value(FLOAT, weight))
        host.store(emitter, self.program.message, changed, words)

    def priority(self, emitter: Emitter, _parameters: Any, words: Any, result: Any) -> None:
        message = host.load(emitter, self.program.message, words)
        host.store(
            emitter,
            Layout(float),
            self.compiler.operation_for(self.program.priority)(emitter, message),
            result,
        )

    def manifest(self) -> dict[str, Any]:
        program, used, combiner = self.program, self.host.used, self.program.combiner
        identities = [bits for fold in self.host.aggregators for bits in fold.layout.bits(fold.identity)]
        if len(identities) > MAX_WORDS:
            reason = f"the aggregators have {len(identities)} numbers between them, and may have {MAX_WORDS}"
            raise CompileError(Place.of(program.function), reason)
        weights = "any" if program.along_edge or Callback.EDGE in used else "ignored"
        return {
            "version": host.VERSION,
            "name": program.name,
            "value": describe_fields(program.value),
            "message": describe_fields(program.message),
            "combiner": describe_combiner(program),
            "message_identity": combiner.layout.bits(combiner.identity) if combiner else [],
            "aggregate_identity": identities,
            "parameters": [describe_parameter(parameter) for parameter in program.parameters],
            "edges": "own" if Callback.EDGE in used else "both" if program.undirected else "out",
            "weights": "non_negative" if program.non_negative_weights else weights,
            "delivery": "any_order" if program.priority else "next_superstep",
            "sends_by_id": Callback.SEND in used,
        }


def read_parameter(emitter: Emitter, parameter: Parameter, words: Any) -> Value:
    if parameter.is_set:
        return Value(Handle("set"), words)
    value = host.decode(emitter, parameter.word, bits := emitter.builder.load(words))
    if parameter.default is not None:
        return value
    absent = I64(parameter.word.bits(ABSENT[parameter.word]))
    return emitter.optional(emitter.builder.icmp_unsigned("!=", bits, absent), value)


def describe_fields(of: Layout) -> list[dict[str, Any]]:
    fields = zip(of.names, of.words, strict=True)
    return [{"name": name, "type": word.native, "is_vertex": word is ID} for name, word in fields]


def describe_combiner(program: Program) -> str | None:
    """The executor merges plain numbers itself, but for a sum of integers, which it would let wrap."""
    if program.combiner is None:
        return None
    names = {Min: "min", Max: "max"} | ({Sum: "sum"} if program.message.words == [layout.FLOAT] else {})
    return "custom" if program.message.record else names.get(type(program.combiner), "custom")


def describe_parameter(parameter: Parameter) -> dict[str, str | None]:
    kind = {layout.ID: "vertex", layout.BOOL: "bool"}.get(parameter.word, parameter.word.native)
    default = ABSENT[parameter.word] if parameter.default is None else parameter.default
    return {
        "name": parameter.name,
        "type": "vertices" if parameter.is_set else kind,
        "default": None if default is inspect.Parameter.empty else json.dumps(default),
    }
