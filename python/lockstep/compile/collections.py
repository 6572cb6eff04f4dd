"""Lists, sets and dictionaries, which last for one call. They hold numbers, and tuples or records of those.

Each is a pointer to a `Header`. Items are kept in the order of their insertion. A set or a dictionary also
has a hash table of their positions, with linear probing. All that one place in the source makes hold the same
types. Those follow from whatever is put into them anywhere, and so are among the program's `Facts`.
"""

from collections.abc import Callable, Hashable
from enum import IntEnum
from typing import Any

from numba.core import cgutils, types
from numba.core.typeconv import Conversion
from numba.extending import lower_cast, models, register_model

from ..randomness import GOLDEN_GAMMA
from . import memory
from .arithmetic import as_float, as_int, binary
from .comparisons import same_item
from .emitter import Emitter, Refusal, Value
from .kinds import BOOL, F64, I1, I64, I128, ID, INT, WORDS, Numeric, describe, may_be_array
from .unions import as_number, plain

Header = IntEnum("Header", "KEYS VALUES LENGTH CAPACITY TABLE", start=0)
"""A list's items count as keys. The table has two words for each of the capacity: 0, or a position plus 1."""
ALIGNED_HEADER = len(Header) + len(Header) % 2
FIRST_CAPACITY = 8
HASHED, WITH_VALUES = ("set", "dict", "Counter"), ("dict", "Counter")
VIEWS = {"keys": (0,), "values": (1,), "items": (0, 1)}


class Collection(types.Type):
    """`kind` is `list`, `set`, `dict`, `Counter`, or one of the `VIEWS` of a dictionary."""

    def __init__(self, kind: str, place: Hashable, context: Any) -> None:
        super().__init__(kind)
        self.place, self.context = context.known.root(place), context

    @property
    def key(self) -> tuple[Any, ...]:
        return self.name, self.place, self.context

    def unify(self, _context: Any, other: types.Type) -> types.Type | None:
        if not isinstance(other, Collection) or other.name != self.name:
            return None
        met = self.context.met
        first, second = sorted((met.root(self.place), met.root(other.place)))
        if first != second:
            met.same_as[second] = first
            for part in 0, 1:
                if of := met.contents.pop((second, part), None):
                    self.note(part, of)
        return min(self, other, key=lambda it: it.place)

    def can_convert_to(self, context: Any, other: types.Type) -> Conversion | None:
        return Conversion.safe if self.unify(context, other) else None

    def note(self, part: int, of: Any) -> None:
        met = self.context.met
        earlier = met.contents.get((met.root(self.place), part), of)
        if (both := self.context.typing_context.unify_pairs(earlier, of)) is None:
            raise Refusal(f"this {self.name} would hold both {describe(earlier)} and {describe(of)}")
        met.contents[met.root(self.place), part] = both

    def holds(self, part: int) -> Any:
        """It is None until a pass has met something that is put there."""
        return self.context.known.contents.get((self.place, part))


register_model(Collection)(lambda manager, of: models.PrimitiveModel(manager, of, WORDS))
lower_cast(Collection, Collection)(lambda _context, _builder, _of, _to, header: header)


def is_collection(value: Value, *kinds: str) -> bool:
    return isinstance(value.type, Collection) and (not kinds or value.type.name in kinds)


def expect(kind: str, emitter: Emitter, value: Value) -> Value:
    if not is_collection(value := emitter.present(value), kind):
        raise Refusal(f"expected a {kind}, found {describe(value.type)}")
    return value


def new(kind: str, place: Hashable, emitter: Emitter, *items: Value) -> Value:
    """The `items` of a dictionary are its keys and values in turn."""
    made = Value(Collection(kind, place, emitter.context), memory.allocate(emitter, I64(len(Header))))
    step = 2 if kind in WITH_VALUES else 1
    for first in range(0, len(items), step):
        (insert if kind in HASHED else append)(emitter, made, *items[first : first + step])
    return made


def filled(emitter: Emitter, of: Collection, count: Any, item_at: Callable[[Any], Value]) -> Value:
    """Makes a list of so many items. It has room for one more, since a call often appends one."""
    builder, held, capacity = emitter.builder, of.holds(0), emitter.builder.add(count, I64(1))
    item_words = builder.mul(capacity, I64(memory.words_in(emitter, held) if held else 0))
    made = Value(of, memory.allocate(emitter, builder.add(item_words, I64(ALIGNED_HEADER))))
    _write(emitter, made, Header.KEYS, items := _word(emitter, made, ALIGNED_HEADER))
    _write(emitter, made, Header.LENGTH, count)
    _write(emitter, made, Header.CAPACITY, capacity)
    with cgutils.for_range(builder, count) as loop:
        for item in _as_held(emitter, made, item_at(loop.index)) or ():
            memory.store_item(emitter, item, items, loop.index)
    return made


def _word(emitter: Emitter, of: Value, word: int) -> Any:
    return emitter.builder.gep(of.ir, [I64(int(word))])


def _read(emitter: Emitter, of: Value, word: int) -> Any:
    number = emitter.builder.load(_word(emitter, of, word))
    return number if word in (Header.LENGTH, Header.CAPACITY) else emitter.builder.inttoptr(number, WORDS)


def _write(emitter: Emitter, of: Value, word: int, datum: Any) -> None:
    number = datum if datum.type == I64 else emitter.builder.ptrtoint(datum, I64)
    emitter.builder.store(number, _word(emitter, of, word))


def length(emitter: Emitter, of: Value) -> Value:
    return Value(INT, emitter.builder.zext(_read(emitter, of, Header.LENGTH), I128))


def _can_be_held(of: Any) -> bool:
    if isinstance(of, types.BaseTuple):
        return all(map(_can_be_held, of))
    return of in (BOOL, ID) or isinstance(of, Numeric) and not may_be_array(of)


def _as_numbers(emitter: Emitter, item: Value) -> Value:
    if not isinstance(item.type, types.BaseTuple):
        return as_number(emitter, item)
    fields = [_as_numbers(emitter, field) for field in emitter.unpack(item)]
    return emitter.pack(fields, getattr(item.type, "instance_class", None))


def _as_held(emitter: Emitter, into: Value, *items: Value) -> list[Value] | None:
    """Gives a key and perhaps a value in the types that are held, or None in a pass that will not count."""
    items = tuple(_as_numbers(emitter, emitter.present(item)) for item in items)
    for part, item in enumerate(items):
        if not _can_be_held(item.type):
            raise Refusal(f"a {into.type.name} holds numbers and tuples, not {describe(item.type)}")
        into.type.note(part, item.type)
    held = [into.type.holds(part) for part in range(len(items))]
    unify = emitter.context.typing_context.unify_pairs
    if not all(of and unify(of, item.type) == of for of, item in zip(held, items, strict=True)):
        return None
    return [emitter.cast(item, of) for of, item in zip(held, items, strict=True)]


def _load(emitter: Emitter, of: Value, part: int, position: Any) -> Value:
    if not (held := of.type.holds(part)):
        raise Refusal(f"nothing is ever put in this {of.type.name}, so its type is not known")
    return memory.load_item(emitter, held, _read(emitter, of, part), position)


def item_at(emitter: Emitter, of: Value, nth: Any, exists: Any) -> Value:
    """What a loop gets in its `nth` turn. Unless that `exists`, it gets zeros."""
    builder, position = emitter.builder, emitter.builder.trunc(nth, I64)
    before = builder.block
    with builder.if_then(exists):
        parts = [_load(emitter, of, part, position) for part in VIEWS.get(of.type.name, (0,))]
        item, block = emitter.pack(parts) if len(parts) > 1 else parts[0], builder.block
    result = builder.phi(item.ir.type)
    result.add_incoming(item.ir, block)
    result.add_incoming(item.ir.type(None), before)
    return Value(item.type, result)


def numbers_of(emitter: Emitter, items: Value, count: int) -> Callable[[Any], Value]:
    """Gives a way to read each item of a list that must have so many."""
    is_other = emitter.builder.icmp_unsigned("!=", length(emitter, items).ir, I128(count))
    emitter.fail_if(is_other, f"ValueError: expected a list of {count} numbers")
    return lambda nth: _load(emitter, items, 0, nth)


def _push(emitter: Emitter, into: Value, items: list[Value]) -> None:
    builder, count = emitter.builder, _read(emitter, into, Header.LENGTH)
    with builder.if_then(
        builder.icmp_unsigned("==", count, _read(emitter, into, Header.CAPACITY)), likely=False
    ):
        _grow(emitter, into, count, [item.type for item in items])
    for part, item in enumerate(items):
        memory.store_item(emitter, item, _read(emitter, into, part), count)
    _write(emitter, into, Header.LENGTH, builder.add(count, I64(1)))


def _grow(emitter: Emitter, of: Value, count: Any, held: list[Any]) -> None:
    builder = emitter.builder
    capacity = builder.select(cgutils.is_null(builder, count), I64(FIRST_CAPACITY), builder.add(count, count))
    _write(emitter, of, Header.CAPACITY, capacity)
    for part, kind in enumerate(held):
        words = I64(memory.words_in(emitter, kind))
        larger = memory.allocate(emitter, builder.mul(capacity, words))
        memory.copy_words(emitter, larger, _read(emitter, of, part), builder.mul(count, words))
        _write(emitter, of, part, larger)
    if of.type.name in HASHED:
        _write(emitter, of, Header.TABLE, memory.allocate(emitter, builder.add(capacity, capacity)))
        with cgutils.for_range(builder, count) as loop:
            slot = _slot_for(emitter, of, _load(emitter, of, 0, loop.index))
            builder.store(builder.add(loop.index, I64(1)), slot)


def _as_key(emitter: Emitter, key: Value) -> Value:
    """Keys are told apart by their exact values, even where NumPy would round one to the other."""
    if isinstance(key.type, types.BaseTuple):
        return emitter.pack(_as_key(emitter, field) for field in emitter.unpack(key))
    return plain(emitter, key)


def _hash(emitter: Emitter, key: Value) -> Any:
    """Its high bits are the well-mixed ones."""
    builder = emitter.builder
    if isinstance(key.type, types.BaseTuple):
        bits = I64(0)
        for field in emitter.unpack(key):
            bits = builder.add(
                builder.mul(builder.xor(bits, builder.lshr(bits, I64(29))), I64(31)), _hash(emitter, field)
            )
    elif key.type == ID:
        bits = builder.trunc(key.ir, I64)
    elif key.type in (INT, BOOL):
        bits = builder.trunc(as_int(emitter, key), I64)
    else:
        # Adding 0.0 makes it of -0.0 too.
        bits = builder.bitcast(builder.fadd(as_float(emitter, key), F64(0)), I64)
    for _ in range(2):
        bits = builder.mul(builder.xor(bits, builder.lshr(bits, I64(32))), I64(GOLDEN_GAMMA - 2**64))
    return bits


def _slot_for(emitter: Emitter, of: Value, key: Value) -> Any:
    """Gives the word of the table that has the key's position, or else the empty one that would."""
    builder, table, key = emitter.builder, _read(emitter, of, Header.TABLE), _as_key(emitter, key)
    mask = builder.sub(builder.shl(_read(emitter, of, Header.CAPACITY), I64(1)), I64(1))
    nth = cgutils.alloca_once_value(builder, builder.lshr(_hash(emitter, key), builder.ctlz(mask, I1(False))))
    probe, occupied, done = (builder.append_basic_block() for _ in range(3))
    builder.branch(probe)
    builder.position_at_end(probe)
    slot = builder.gep(table, [current := builder.load(nth)])
    builder.store(builder.and_(builder.add(current, I64(1)), mask), nth)
    builder.cbranch(cgutils.is_null(builder, entry := builder.load(slot)), done, occupied)
    builder.position_at_end(occupied)
    found = _as_key(emitter, _load(emitter, of, 0, builder.sub(entry, I64(1))))
    builder.cbranch(same_item(emitter, key, found), done, probe)
    builder.position_at_end(done)
    return slot


def _find(emitter: Emitter, of: Value, key: Value) -> tuple[Any, Any]:
    """Gives whether the key is there, and if so its position."""
    builder, entry = emitter.builder, cgutils.alloca_once_value(emitter.builder, I64(0))
    if held := _as_held(emitter, of, key):
        with builder.if_then(cgutils.is_not_null(builder, _read(emitter, of, Header.LENGTH))):
            builder.store(builder.load(_slot_for(emitter, of, held[0])), entry)
    return cgutils.is_not_null(builder, builder.load(entry)), builder.sub(builder.load(entry), I64(1))


def contains(emitter: Emitter, of: Value, wanted: Value) -> Value:
    builder = emitter.builder
    if is_collection(of, *HASHED, "keys"):
        return Value(BOOL, _find(emitter, of, wanted)[0])
    is_found = cgutils.alloca_once_value(builder, I1(False))
    if of.type.holds(0):
        with cgutils.for_range(builder, length(emitter, of).ir) as loop:
            is_same = same_item(emitter, wanted, item_at(emitter, of, loop.index, I1(True)))
            with builder.if_then(is_same):
                builder.store(I1(True), is_found)
                loop.do_break()
    return Value(BOOL, builder.load(is_found))


def append(emitter: Emitter, into: Value, item: Value, /) -> Value:
    if held := _as_held(emitter, into, item):
        _push(emitter, into, held)
    return emitter.constant(None)


def replace(emitter: Emitter, into: Value, nth: Any, item: Value) -> None:
    """Of a list. `nth` is in range."""
    for held in _as_held(emitter, into, item) or ():
        memory.store_item(emitter, held, _read(emitter, into, Header.KEYS), emitter.builder.trunc(nth, I64))


def pop(emitter: Emitter, of: Value, /) -> Value:
    builder, count = emitter.builder, _read(emitter, of, Header.LENGTH)
    emitter.fail_if(cgutils.is_null(builder, count), "IndexError: pop from empty list")
    _write(emitter, of, Header.LENGTH, last := builder.sub(count, I64(1)))
    return _load(emitter, of, 0, last)


def insert(emitter: Emitter, into: Value, key: Value, /, *value: Value) -> Value:
    """Adds a key to a set, or a key and its value to a dictionary."""
    builder = emitter.builder
    if held := _as_held(emitter, into, key, *value):
        is_found, position = _find(emitter, into, held[0])
        with builder.if_else(is_found) as (then, otherwise):
            with then:
                for item in held[1:]:
                    memory.store_item(emitter, item, _read(emitter, into, Header.VALUES), position)
            with otherwise:
                _push(emitter, into, held)
                builder.store(_read(emitter, into, Header.LENGTH), _slot_for(emitter, into, held[0]))
    return emitter.constant(None)


def get(emitter: Emitter, of: Value, key: Value, default: Value | None = None, /) -> Value:
    absent, (is_found, position) = default or emitter.constant(None), _find(emitter, of, key)
    if not of.type.holds(1) and default:
        return default
    return emitter.branch(is_found, lambda: _load(emitter, of, 1, position), lambda: absent)


def look_up(emitter: Emitter, of: Value, key: Value) -> Value:
    if is_collection(of, "Counter"):
        return get(emitter, of, key, emitter.constant(0))
    is_found, position = _find(emitter, of, key)
    emitter.fail_if(emitter.builder.not_(is_found), "KeyError: the dictionary lacks this key")
    return _load(emitter, of, 1, position)


def copy(emitter: Emitter, of: Value, /) -> Value:
    made = Value(of.type, memory.allocate(emitter, I64(len(Header))))
    parts = range(2 if is_collection(of, *WITH_VALUES) else 1)
    if all(map(of.type.holds, parts)):
        with cgutils.for_range(emitter.builder, _read(emitter, of, Header.LENGTH)) as loop:
            items = [_load(emitter, of, part, loop.index) for part in parts]
            (insert if is_collection(of, *HASHED) else append)(emitter, made, *items)
    return made


def count_of(emitter: Emitter, counter: Value, items: Value, key: Value) -> Value:
    """What a `Counter` that is made of `items` has once it meets this key. A dictionary brings its counts."""
    if is_collection(items := emitter.present(items), *WITH_VALUES):
        return look_up(emitter, items, key)
    return binary("+", emitter, look_up(emitter, counter, key), emitter.constant(1))


def _view(kind: str) -> Any:
    return lambda emitter, of, /: Value(Collection(kind, of.type.place, emitter.context), of.ir)


_OF_DICTIONARIES = {"copy": copy, "get": get, **{kind: _view(kind) for kind in VIEWS}}
METHODS: dict[str, dict[str, Any]] = {
    "list": {"append": append, "copy": copy, "pop": pop},
    "set": {"add": lambda emitter, into, key, /: insert(emitter, into, key), "copy": copy},
    **dict.fromkeys(WITH_VALUES, _OF_DICTIONARIES),
}
