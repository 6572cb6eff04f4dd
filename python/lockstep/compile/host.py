"""The vertex and its messages in compiled code: the executor's C interface, as `crates/native` defines it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from enum import IntEnum
from typing import Any

from llvmlite import ir
from numba.core import cgutils

from .. import layout
from ..definition import Definition
from ..folds import ITEM_BY_ITEM, UNORDERED, Fold, greatest, least
from ..layout import Layout
from ..randomness import EMPTY_RANGE
from ..vertex import SECOND_PASS, UNDECLARED_PROPERTIES, Edge, InEdge
from . import memory
from .arithmetic import as_int
from .emitter import Emitter, Operation, Refusal, Value
from .held import HeldValue
from .ids import check_identity, first_id
from .kinds import (
    F64,
    FLOAT,
    I64,
    I128,
    INT,
    WORDS,
    CountedHandle,
    Handle,
    Origin,
    describe,
)
from .records import (
    decode,
    encode,
    fields_of,
    load,
    merge_items,
    point,
    pointer,
    read,
    room_for,
    store,
    stored,
    view,
    word_at,
    write,
)

VERSION = 6
Call = IntEnum(
    "Call",
    "SUPERSTEP VERTEX_COUNT OUT_DEGREE PARAMETERS AGGREGATED AGGREGATE VALUE MESSAGE OUTGOING "
    "HAS_MESSAGE SENT HALTED CALLBACKS",
    start=0,
)
Callback = IntEnum(
    "Callback",
    "ID NEXT_MESSAGE FLUSH SEND EDGE REQUEST RESPONSE INITIAL RANDOM IN_DEGREE SEND_TO_IN_NEIGHBOURS "
    "PROPERTIES EDGE_PROPERTIES IN_EDGE REMOVE_EDGES ADD_EDGE CONTRACT_WITH REMOVE LEND_MESSAGE",
    start=0,
)
ON_IN_EDGES = {Callback.IN_DEGREE, Callback.SEND_TO_IN_NEIGHBOURS, Callback.IN_EDGE}
CHANGES = {Callback.REMOVE_EDGES, Callback.ADD_EDGE, Callback.CONTRACT_WITH, Callback.REMOVE}
Stream = IntEnum("Stream", "CALL HAS_BEGUN", start=0)
"""The words behind `messages`. They are the library's own, and no part of the interface."""
VOID = ir.VoidType()
ZEROS = "0", "0.0", "False", "[]"


@dataclass(eq=False)
class EdgeList:
    """A vertex's out-edges, or its in-edges."""

    host: "Host"
    degree: str
    callback: Callback
    item: Layout

    def length(self, emitter: Emitter, call: Any) -> Value:
        return self.host.attribute(emitter, call, self.degree)

    def edge(self, emitter: Emitter, call: Any, nth: Any, exists: Any) -> Value:
        if self.host.program.undirected and self.callback != Callback.EDGE_PROPERTIES:
            raise Refusal(
                "a program that reads its edges cannot be undirected; run the job with --undirected"
            )
        words = room_for(emitter, self.item)
        with emitter.builder.if_then(exists):
            self.host.call_back(emitter, call, self.callback, VOID, emitter.builder.trunc(nth, I64), words)
        return load(emitter, self.item, words, Origin.EDGE_PROPERTIES)

    def lasting(self, emitter: Emitter, edges: Value) -> Value:
        """Reads all the edges now if the program changes their arrays, so that it finds its changes again."""
        if not (self.item.has_arrays and Origin.EDGE_PROPERTIES in emitter.context.known.changed):
            return edges
        builder, held = emitter.builder, HeldEdges(self.item)
        count = builder.trunc(self.length(emitter, edges.ir).ir, I64)
        rows = memory.counted(emitter, CountedHandle("edges", held), held.start_of(emitter, count))
        builder.store(count, words := memory.words_of(emitter, rows.ir))
        with cgutils.for_range(builder, count) as loop:
            row = builder.gep(words, [held.start_of(emitter, loop.index)])
            self.host.call_back(emitter, edges.ir, self.callback, VOID, loop.index, row)
        return rows


class Neighbours(EdgeList):
    """The targets of a vertex's out-edges."""

    def edge(self, emitter: Emitter, call: Any, nth: Any, exists: Any) -> Value:
        return emitter.unpack(super().edge(emitter, call, nth, exists))[0]


@dataclass(frozen=True)
class HeldEdges:
    """A copy of an `EdgeList`, whose words are its length and then its rows."""

    item: Layout

    def start_of(self, emitter: Emitter, nth: Any) -> Any:
        return emitter.builder.add(emitter.builder.mul(nth, I64(self.item.size)), I64(1))

    def length(self, emitter: Emitter, rows: Any) -> Value:
        return decode(emitter, layout.INT, read(emitter, memory.words_of(emitter, rows), 0))

    def edge(self, emitter: Emitter, rows: Any, nth: Any, exists: Any) -> Value:
        row = memory.part_of(emitter, rows, self.start_of(emitter, emitter.builder.trunc(nth, I64)))
        return emitter.branch(
            exists,
            lambda: view(emitter, self.item, row, Origin.EDGE_PROPERTIES),
            lambda: load(emitter, self.item, room_for(emitter, self.item), Origin.EDGE_PROPERTIES),
        )


class Host:
    """One program's operations on its vertex. It notes which are used, and so what the program declares."""

    def __init__(self, program: Definition, operation_for: Callable[[Any], Operation]) -> None:
        self.program, self.operation_for = program, operation_for
        self.used: set[Callback] = set()
        self.holds_value = bool(program.value.last_list)
        defaults = getattr(program.value.record, "_field_defaults", {})
        self.defaults = {name: it for name, it in defaults.items() if repr(it) not in ZEROS}
        """These fields of the value start otherwise than the executor has them."""
        self.edge_lists = {
            "edges": EdgeList(self, "out_degree", Callback.EDGE, Layout(Edge)),
            "neighbours": Neighbours(self, "out_degree", Callback.EDGE, Layout(Edge)),
            "in_edges": EdgeList(self, "in_degree", Callback.IN_EDGE, Layout(InEdge)),
        }
        if record := program.edge_properties:
            self.edge_lists["edge_properties"] = EdgeList(
                self, "out_degree", Callback.EDGE_PROPERTIES, record
            )
        self.aggregators: dict[Fold[Any], int] = {}
        """The first word of each."""
        self.aggregator_names: dict[Fold[Any], str] = {}
        """As the source first names each."""

    def aggregator(self, fold: Fold[Any], name: str) -> Value:
        self.aggregator_names.setdefault(fold, name)
        self.aggregators.setdefault(fold, sum(it.layout.size for it in self.aggregators))
        return Value(Handle("aggregator", fold), WORDS(None))

    def merge(self, emitter: Emitter, fold: Fold[Any], into: Any, item: Any) -> None:
        if fold.merger is not fold.function:
            raise Refusal(f"{type(fold).__name__} defines its own merge; give that to Fold as its function")
        check_identity(emitter, fold)
        if of_numbers := ITEM_BY_ITEM.get(fold.function):
            return merge_items(emitter, fold.layout, self.operation_for(of_numbers), into, item)
        earlier, later = load(emitter, fold.layout, into), load(emitter, fold.layout, item)
        store(emitter, fold.layout, self.operation_for(fold.function)(emitter, earlier, later), into)

    def attribute(self, emitter: Emitter, call: Any, name: str) -> Value:
        if name in ("superstep", "vertex_count", "out_degree"):
            return decode(emitter, layout.INT, read(emitter, call, Call[name.upper()]))
        if name == "id":
            return decode(emitter, layout.ID, self.call_back(emitter, call, Callback.ID, I64))
        if name == "value":
            of, words = self.program.value, pointer(emitter, call, Call.VALUE)
            return HeldValue(emitter, of, words).get() if self.holds_value else load(emitter, of, words)
        if name == "initial":
            words = room_for(emitter, Layout(float))
            found = self.call_back(emitter, call, Callback.INITIAL, I64, words)
            number = decode(emitter, self.program.value.kinds[0].item, read(emitter, words, 0))
            return emitter.optional(cgutils.is_not_null(emitter.builder, found), number)
        if name == "response":
            words = self.call_back(emitter, call, Callback.RESPONSE, WORDS)
            found = cgutils.is_not_null(emitter.builder, words)
            words = emitter.builder.select(found, words, room_for(emitter, self.program.value))
            return emitter.optional(found, load(emitter, self.program.value, words))
        if name == "in_degree":
            return decode(emitter, layout.INT, self.call_back(emitter, call, Callback.IN_DEGREE, I64))
        if name in self.edge_lists:
            return Value(Handle("edges", self.edge_lists[name]), call)
        if name == "properties" and (record := self.program.vertex_properties):
            words = room_for(emitter, record)
            found = self.call_back(emitter, call, Callback.PROPERTIES, I64, words)
            return emitter.optional(cgutils.is_not_null(emitter.builder, found), load(emitter, record, words))
        if name.endswith("properties"):
            raise Refusal(UNDECLARED_PROPERTIES)
        raise Refusal(f"{name} is a method; call it")

    def words_of_message(self, emitter: Emitter, message: Value) -> Any:
        if self.program.message.last_list:
            return stored(emitter, self.program.message, message)
        self.store_message(emitter, message, words := room_for(emitter, self.program.message))
        return words

    def store_message(self, emitter: Emitter, message: Value, words: Any) -> None:
        """The executor merges plain numbers itself, so this raises for a NaN as `least` would."""
        combiner = self.program.combiner
        store(emitter, self.program.message, message, words)
        if (
            combiner
            and combiner.function in (least, greatest)
            and self.program.message.kinds[0] is layout.FLOAT
        ):
            first = decode(emitter, layout.FLOAT, read(emitter, words, 0)).ir
            emitter.fail_if(emitter.builder.fcmp_unordered("uno", first, first), f"ValueError: {UNORDERED}")

    def own_value(self, emitter: Emitter, call: Any) -> Value:
        """Gives the value with no copy of its arrays, for a statement that assigns to an item of it."""
        if self.holds_value:
            return self.attribute(emitter, call, "value")
        words = [WORDS(None), pointer(emitter, call, Call.VALUE)]
        reference = cgutils.make_anonymous_struct(emitter.builder, words)
        return view(emitter, self.program.value, reference, Origin.VALUE)

    def set_value(self, emitter: Emitter, call: Any, value: Value) -> None:
        of, words = self.program.value, pointer(emitter, call, Call.VALUE)
        if self.holds_value:
            HeldValue(emitter, of, words).set(value)
        else:
            store(emitter, of, value, words)

    def start_value(self, emitter: Emitter, call: Any) -> None:
        """Every vertex is called once in superstep 0, and its value then gets its defaults and unset ids."""
        of, kinds = self.program.value, zip(self.program.value.names, self.program.value.kinds, strict=True)
        ids = [name for name, kind in kinds if kind.item is layout.ID and kind is not of.last_list]
        if not self.defaults and not ids:
            return
        with emitter.builder.if_then(cgutils.is_null(emitter.builder, read(emitter, call, Call.SUPERSTEP))):
            fields = dict(
                zip(of.names, fields_of(emitter, of, self.attribute(emitter, call, "value")), strict=True)
            )
            fields |= {name: first_id(emitter) for name in ids}
            fields |= {name: emitter.constant(default) for name, default in self.defaults.items()}
            self.set_value(
                emitter, call, emitter.pack(fields.values(), of.record) if of.record else fields["value"]
            )

    @contextmanager
    def holding_value(self, emitter: Emitter, call: Any) -> Iterator[None]:
        """Meanwhile the call points to the state of a `HeldValue`, if its value needs one."""
        if not self.holds_value:
            yield
            return
        held = HeldValue.begin(emitter, self.program.value, pointer(emitter, call, Call.VALUE))
        point(emitter, call, Call.VALUE, held.state)
        yield
        point(emitter, call, Call.VALUE, held.end())

    def messages(self, emitter: Emitter, call: Any) -> Value:
        """The messages of one call, which every function that is handed them shares."""
        state = cgutils.alloca_once(emitter.builder, I64, size=len(Stream))
        point(emitter, state, Stream.CALL, call)
        write(emitter, state, Stream.HAS_BEGUN, 0)
        return Value(Handle("messages", self), state)

    def next_message(self, emitter: Emitter, state: Any, nth: Any) -> tuple[Any, Value]:
        """Whether there is one, and if so the message. `nth` is 0 at the start of a pass."""
        builder, call = emitter.builder, pointer(emitter, state, Stream.CALL)
        has_begun = cgutils.is_not_null(builder, read(emitter, state, Stream.HAS_BEGUN))
        emitter.fail_if(
            builder.and_(cgutils.is_null(builder, nth), has_begun), f"RuntimeError: {SECOND_PASS}"
        )
        write(emitter, state, Stream.HAS_BEGUN, 1)
        if self.program.combiner:
            found, words = read(emitter, call, Call.HAS_MESSAGE), pointer(emitter, call, Call.MESSAGE)
            write(emitter, call, Call.HAS_MESSAGE, 0)
        elif self.program.message.last_list:
            words = self.call_back(emitter, call, Callback.LEND_MESSAGE, WORDS)
            found = builder.ptrtoint(words, I64)
            words = builder.select(
                cgutils.is_null(builder, words), room_for(emitter, self.program.message), words
            )
        else:
            words = room_for(emitter, self.program.message)
            found = self.call_back(emitter, call, Callback.NEXT_MESSAGE, I64, words)
        return emitter.builder.icmp_unsigned("!=", found, I64(0)), load(emitter, self.program.message, words)

    # The methods of `Vertex` and `Master`, under their names there.

    def random(self, emitter: Emitter, call: Any) -> Value:
        builder = emitter.builder
        top_bits = builder.sitofp(builder.lshr(self.random_word(emitter, call), I64(11)), F64)
        return Value(FLOAT, builder.fmul(top_bits, F64(2.0**-53)))

    def randrange(self, emitter: Emitter, call: Any, stop: Value) -> Value:
        builder, count = emitter.builder, as_int(emitter, stop)
        is_beyond = builder.icmp_unsigned(">=", builder.sub(count, I128(1)), I128(2**64 - 1))
        emitter.fail_if(is_beyond, f"ValueError: {EMPTY_RANGE}")
        return Value(
            INT,
            builder.lshr(builder.mul(builder.zext(self.random_word(emitter, call), I128), count), I128(64)),
        )

    def random_word(self, emitter: Emitter, call: Any) -> Any:
        seed, parameters = I64(0), self.program.parameters
        if declared := self.program.seed:
            place = sum(2 if it.is_set else 1 for it in parameters[: parameters.index(declared)])
            seed = read(emitter, pointer(emitter, call, Call.PARAMETERS), place)
        return self.call_back(emitter, call, Callback.RANDOM, I64, seed)

    def send_to_neighbours(self, emitter: Emitter, call: Any, message: Value) -> None:
        builder = emitter.builder
        if self.program.message.last_list:
            point(emitter, call, Call.OUTGOING, self.words_of_message(emitter, message))
            self.call_back(emitter, call, Callback.FLUSH, VOID)
            return
        with builder.if_then(
            builder.icmp_unsigned("!=", read(emitter, call, Call.SENT), I64(0)), likely=False
        ):
            self.call_back(emitter, call, Callback.FLUSH, VOID)
        self.store_message(emitter, message, pointer(emitter, call, Call.OUTGOING))
        write(emitter, call, Call.SENT, 1)

    def send_to_in_neighbours(self, emitter: Emitter, call: Any, message: Value) -> None:
        words = self.words_of_message(emitter, message)
        self.call_back(emitter, call, Callback.SEND_TO_IN_NEIGHBOURS, VOID, words)

    def send(self, emitter: Emitter, call: Any, to: Value, message: Value) -> None:
        words = self.words_of_message(emitter, message)
        self.call_back(emitter, call, Callback.SEND, VOID, encode(emitter, layout.ID, to), words)

    def request(self, emitter: Emitter, call: Any, of: Value) -> None:
        self.call_back(emitter, call, Callback.REQUEST, VOID, encode(emitter, layout.ID, of))

    def remove_edges(self, emitter: Emitter, call: Any, target: Value) -> None:
        self.call_back(emitter, call, Callback.REMOVE_EDGES, VOID, encode(emitter, layout.ID, target))

    def add_edge(self, emitter: Emitter, call: Any, target: Value, weight: Value | None = None) -> None:
        to, bits = (
            encode(emitter, layout.ID, target),
            encode(emitter, layout.FLOAT, weight or emitter.constant(1.0)),
        )
        self.call_back(emitter, call, Callback.ADD_EDGE, VOID, to, bits)

    def contract_with(self, emitter: Emitter, call: Any, other: Value) -> None:
        self.call_back(emitter, call, Callback.CONTRACT_WITH, VOID, encode(emitter, layout.ID, other))

    def remove(self, emitter: Emitter, call: Any) -> None:
        self.call_back(emitter, call, Callback.REMOVE, VOID)

    def aggregate(self, emitter: Emitter, call: Any, aggregator: Value, item: Value) -> None:
        fold, into = self.find(emitter, pointer(emitter, call, Call.AGGREGATE), aggregator)
        self.merge(emitter, fold, into, stored(emitter, fold.layout, item))

    def aggregated(self, emitter: Emitter, call: Any, aggregator: Value) -> Value:
        fold, words = self.find(emitter, pointer(emitter, call, Call.AGGREGATED), aggregator)
        return load(emitter, fold.layout, words)

    def vote_to_halt(self, emitter: Emitter, call: Any) -> None:
        write(emitter, call, Call.HALTED, 1)

    def broadcast(self, emitter: Emitter, call: Any, aggregator: Value, item: Value) -> None:
        fold, words = self.find(emitter, pointer(emitter, call, Call.AGGREGATED), aggregator)
        store(emitter, fold.layout, item, words)

    end_job = halt = vote_to_halt

    def find(self, emitter: Emitter, words: Any, aggregator: Value) -> tuple[Fold[Any], Any]:
        fold = getattr(aggregator.type, "meaning", None)
        if not isinstance(fold, Fold):
            raise Refusal(f"expected an aggregator such as Sum(float), found {describe(aggregator.type)}")
        return fold, word_at(emitter, words, self.aggregators[fold])

    def call_back(self, emitter: Emitter, call: Any, which: Callback, returns: ir.Type, *more: Any) -> Any:
        if self.program.priority and which in (Callback.SEND, Callback.EDGE, Callback.REQUEST):
            raise Refusal("a program with a priority reaches other vertices only by send_to_neighbours")
        if self.program.priority and which in ON_IN_EDGES:
            raise Refusal("a program with a priority cannot use in-edges")
        if self.program.priority and which in CHANGES:
            raise Refusal("a program with a priority cannot change the graph")
        self.used.add(which)
        signature = ir.FunctionType(returns, [argument.type for argument in (call, *more)])
        address = read(emitter, pointer(emitter, call, Call.CALLBACKS), which)
        return emitter.builder.call(emitter.builder.inttoptr(address, signature.as_pointer()), (call, *more))
