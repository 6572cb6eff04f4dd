"""The C functions that a library exports, each of which unpacks words and calls a function of the user's."""

import ast
import inspect
import json
from collections.abc import Callable
from functools import partial
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types

from ..definition import ABSENT, Definition, Parameter
from ..layout import TEXT_ID, Layout
from ..source import CompileError, Place
from . import ids, records, syntax
from .arithmetic import truth, unary
from .compiler import Compiler
from .emitter import FAILED, Emitter, Refusal, Value, begin_function
from .facts import Facts
from .host import Call
from .kinds import F64, FLOAT, I64, ID, INT, NONE, TEXT, WORDS, Handle
from .manifest import manifest


class EntryPoints:
    def __init__(self, program: Definition, known: Facts, met: Facts, *, has_opaque_ids: bool) -> None:
        self.program, self.compiler = program, Compiler(program, known, met, has_opaque_ids=has_opaque_ids)
        self.host = self.compiler.host
        self.module = self.compiler.context.create_module("entry points")

    def finish(self) -> str:
        """The whole library as LLVM assembly."""
        program = self.program
        self.export("compute", program.function, self.compute, WORDS)
        if program.master:
            self.export("master", program.master, self.master, WORDS, I64, I64, WORDS, WORDS)
        if program.check:
            self.export("check", program.check, self.check, WORDS)
        for name, kind in ("relative_error", float), ("teleport", float), ("lumps_sinks_until", int):
            # A lumped sink would miss superstep 0, and with it the defaults of its value.
            is_ruled_out = name == "lumps_sinks_until" and self.host.defaults
            if (declared := getattr(program, name)) is not None and not is_ruled_out:
                self.export(name, declared, partial(self.declared_number, declared, kind), WORDS, WORDS)
        if program.is_superseded:
            self.export(
                "is_superseded", program.is_superseded, self.is_superseded, WORDS, WORDS, WORDS, WORDS
            )
        if program.combiner:
            self.export("combine", program.function, self.combine, WORDS, WORDS)
        if self.host.aggregators:
            self.export("fold_aggregates", program.function, self.fold_aggregates, WORDS, WORDS)
        if program.along_edge:
            self.export("along_edge", program.along_edge, self.along_edge, WORDS, WORDS, F64)
        if program.expand:
            self.export("expand", program.expand, self.expand, WORDS, WORDS, WORDS)
        if program.priority:
            self.export("priority", program.priority, self.priority, WORDS, WORDS, WORDS)
        for name, word in ids.MANIFESTS.items():
            if word is TEXT_ID and not self.compiler.context.has_opaque_ids:
                continue
            text = bytearray(json.dumps(manifest(self.host, word)).encode() + b"\0")
            symbol = ir.GlobalVariable(self.module, ir.ArrayType(TEXT.pointee, len(text)), f"lockstep_{name}")
            symbol.initializer, symbol.global_constant = symbol.value_type(text), True
        ids.signed_ids_flag(self.module)
        self.compiler.library.add_ir_module(self.module)
        return str(self.compiler.library.get_llvm_str())

    def export(self, name: str, written: Any, write_body: Callable[..., None], *parameters: ir.Type) -> None:
        """Adds a C function that returns null, or the text of its failure."""
        context = self.compiler.context
        of = [{F64: FLOAT, I64: types.uint64}.get(parameter, Handle("words")) for parameter in parameters]
        builder = begin_function(context, self.module, name, of)
        place = Place.of(written if inspect.isfunction(written) else self.program.function)
        try:
            write_body(
                emitter := Emitter(context, builder, place),
                *context.call_conv.get_arguments(builder.function),
            )
        except Refusal as refusal:
            raise CompileError(place, str(refusal)) from None
        emitter.finish(emitter.constant(None))
        context.call_conv.return_native_none(builder)

        outer = ir.Function(self.module, ir.FunctionType(TEXT, parameters), f"lockstep_{name}")
        emitter = Emitter(context, caller := ir.IRBuilder(outer.append_basic_block()), place)
        status, _ = context.call_conv.call_function(caller, builder.function, NONE, of, outer.args)
        with caller.if_then(status.is_error, likely=False):
            ours = caller.icmp_signed("==", status.code, FAILED)
            text = caller.bitcast(status.excinfoptr, TEXT)
            caller.ret(caller.select(ours, text, emitter.text(f"an exception was raised ({place})")))
        caller.ret(TEXT(None))

    def call(self, emitter: Emitter, function: Any, *arguments: Value, parameters: Any = None) -> Value:
        """Calls a function of the user's, with those of the parameters at `parameters` that it names."""
        values = {}
        for parameter in self.program.parameters if parameters else ():
            values[parameter.name] = read_parameter(emitter, parameter, parameters)
            parameters = records.word_at(emitter, parameters, 2 if parameter.is_set else 1)
        named = Definition.named_by(function, values) if values else {}
        return self.compiler.operation_for(function)(emitter, *arguments, **named)

    def compute(self, emitter: Emitter, call: Any) -> None:
        vertex, messages = Value(Handle("vertex", self.host), call), self.host.messages(emitter, call)
        parameters = records.pointer(emitter, call, Call.PARAMETERS)
        with self.host.holding_value(emitter, call):
            self.host.start_value(emitter, call)
            self.call(emitter, self.program.function, vertex, messages, parameters=parameters)

    def master(
        self, emitter: Emitter, parameters: Any, superstep: Any, vertex_count: Any, aggregated: Any, ends: Any
    ) -> None:
        """The master is given a `Call` of its own, so that it shares a vertex's operations."""
        builder = emitter.builder
        call = cgutils.alloca_once(builder, I64, size=len(Call))
        fields = {
            Call.SUPERSTEP: superstep,
            Call.VERTEX_COUNT: vertex_count,
            Call.AGGREGATED: builder.ptrtoint(aggregated, I64),
            Call.HALTED: I64(0),
        }
        for nth, word in fields.items():
            builder.store(word, records.word_at(emitter, call, nth))
        self.call(
            emitter, self.program.master, Value(Handle("master", self.host), call), parameters=parameters
        )
        builder.store(records.read(emitter, call, Call.HALTED), ends)

    def check(self, emitter: Emitter, parameters: Any) -> None:
        refused = unary("not", emitter, self.call(emitter, self.program.check, parameters=parameters))
        condition = ast.unparse(syntax.definition_of(self.program.check).body[-1]).removeprefix("return ")
        emitter.fail_if(refused.ir, f"the options must satisfy `{condition}`")

    def declared_number(
        self, declared: Any, kind: type, emitter: Emitter, parameters: Any, result: Any
    ) -> None:
        """Writes a declaration that is either a constant or a function of the parameters."""
        if callable(declared):
            number = self.call(emitter, declared, parameters=parameters)
        else:
            number = emitter.constant(kind(declared))
        records.store(emitter, Layout(kind), number, result)

    def is_superseded(
        self, emitter: Emitter, _parameters: Any, message: Any, value: Any, result: Any
    ) -> None:
        sent = records.load(emitter, self.program.message, message)
        known = records.load(emitter, self.program.value, value)
        answer = self.call(emitter, self.program.is_superseded, sent, known)
        records.store(emitter, Layout(bool), truth(emitter, answer), result)

    def combine(self, emitter: Emitter, into: Any, message: Any) -> None:
        assert self.program.combiner
        self.host.merge(emitter, self.program.combiner, into, message)

    def fold_aggregates(self, emitter: Emitter, into: Any, item: Any) -> None:
        for fold, first in self.host.aggregators.items():
            earlier, later = (records.word_at(emitter, words, first) for words in (into, item))
            self.host.merge(emitter, fold, earlier, later)

    def along_edge(self, emitter: Emitter, _parameters: Any, words: Any, weight: Any) -> None:
        message = records.load(emitter, self.program.message, words)
        changed = self.call(emitter, self.program.along_edge, message, Value(FLOAT, weight))
        self.host.store_message(emitter, changed, words)

    def expand(self, emitter: Emitter, _parameters: Any, own: Any, of_group: Any) -> None:
        values = [records.load(emitter, self.program.value, words) for words in (own, of_group)]
        records.store(emitter, self.program.value, self.call(emitter, self.program.expand, *values), own)

    def priority(self, emitter: Emitter, _parameters: Any, words: Any, result: Any) -> None:
        message = records.load(emitter, self.program.message, words)
        priority = self.call(emitter, self.program.priority, message)
        # Only the order of priorities counts, so an id's number may serve.
        records.store(
            emitter, Layout(float), Value(INT, priority.ir) if priority.type == ID else priority, result
        )


def read_parameter(emitter: Emitter, parameter: Parameter, words: Any) -> Value:
    if parameter.is_set:
        return Value(Handle("set"), words)
    value = records.decode(emitter, parameter.word, bits := emitter.builder.load(words))
    if parameter.is_vertex_among_strings():
        value = Value(ids.type_of_ids(emitter), value.ir)
    if parameter.default is not None:
        return value
    absent = I64(parameter.word.bits(ABSENT[parameter.word]))
    return emitter.optional(emitter.builder.icmp_unsigned("!=", bits, absent), value)
