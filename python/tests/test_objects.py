"""What the oracle does not reach of a program's own objects: their starts, outputs and changes."""

import copy
import dataclasses
import enum
import functools
import math
import random
from collections import Counter, OrderedDict, defaultdict, deque, namedtuple
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy
import pandas
import pytest
from numpy.typing import NDArray

from lockstep import (
    Array,
    Broadcast,
    CompileError,
    Fold,
    JobError,
    Max,
    Min,
    Sum,
    Vertex,
    VertexId,
    keeping,
    program,
)

pytestmark = pytest.mark.interpreted
CHAIN = [(1, 2), (2, 3)]


@dataclass
class Coin:
    side: int = field(default_factory=lambda: random.getrandbits(1))


def test_each_vertex_constructs_its_own_value_and_others_see_that(cluster):
    seen = Sum(dict[VertexId, int])

    @program
    def toss(v: Vertex[Coin, int], messages):
        if v.superstep == 0:
            return v.request(v.neighbours[0])
        v.aggregate(seen, {v.neighbours[0]: v.response.side})
        v.vote_to_halt()

    result = cluster.run(toss, [(nth, (nth + 67) % 200) for nth in range(200)])
    sides = {str(vertex): it for vertex, it in result.to_dict().items()}
    assert (result.aggregators["seen"], {*sides.values()}) == (sides, {0, 1})


def test_a_value_that_is_assigned_first_is_not_constructed(cluster):
    @dataclass
    class Share:
        parts: int

        def __post_init__(self):
            assert self.parts > 0

    @program
    def share(v: Vertex[Share, int], messages):
        v.value = Share(v.id)
        v.vote_to_halt()

    assert cluster.run(share, CHAIN).to_dict()[2] == 2


def test_a_default_that_does_not_fit_its_field_is_named():
    class Tree(NamedTuple):
        parent: VertexId = -1

    @program
    def idle(v: Vertex[Tree, int], messages):
        v.vote_to_halt()

    with pytest.raises(OverflowError, match="-1 does not fit .* in the defaults that a value starts as"):
        idle.run_uncompiled(CHAIN)


def test_a_sink_that_could_be_lumped_starts_as_its_defaults(cluster):
    class Count(NamedTuple):
        total: float
        weight: float = 2.0

    @program(combiner=sum, lumps_sinks_until=3)
    def count(v: Vertex[Count, float], messages):
        v.value = Count(sum(messages), v.value.weight)
        if v.superstep == 3:
            v.vote_to_halt()
        else:
            v.send_to_neighbours(1.0)

    found = cluster.run(count, [(0, nth) for nth in range(1, 2000)], compile="always").to_dict()
    assert all(found[nth] == {"total": 1.0, "weight": 2.0} for nth in range(1, 2000))


def test_totals_do_not_depend_on_how_often_an_identity_is_used():
    @dataclass
    class Tally:
        count: int = 1

        def __add__(self, other):
            return Tally(self.count + other.count)

    def add_in_place(total, item):
        total.count += item.count
        return total

    class Pair(NamedTuple):
        count: int = 1

    added, folded, paired = Sum(Tally), Fold(Tally, add_in_place, Tally(0)), Sum(Pair)

    @program
    def count(v: Vertex[list[int], int], messages):
        for total, item in (added, Tally()), (folded, Tally()), (paired, Pair()):
            v.aggregate(total, item)
        v.value = [v.aggregated(it).count for it in (added, folded, paired)]
        if v.superstep == 2:
            v.vote_to_halt()

    assert count.run_uncompiled(CHAIN)[1] == [3, 3, 3]


class Job:
    def __init__(self, due):
        self.due = due

    def __lt__(self, other):
        return self.due < other.due


def test_min_and_max_need_only_less_than_and_still_refuse_a_nan():
    first, last, numbers = Min(tuple[int, Job]), Max(Job), Min(tuple[int, float, str])

    @program(combiner=min)
    def due(v: Vertex[list[int], Job], messages, odd=0.0):
        if v.superstep == 0:
            v.send(1, Job(-v.id // 2))
            v.aggregate(first, (0, Job(v.id // 2)))
            v.aggregate(last, Job(v.id // 2))
            v.aggregate(numbers, (0, odd * v.id, ""))
        else:
            v.value = [messages[0].due, v.aggregated(first)[1].due, v.aggregated(last).due]
        v.vote_to_halt()

    assert due.run_uncompiled(CHAIN)[1] == [-2, 0, 1]
    with pytest.raises(ValueError, match="NaN"):
        due.run_uncompiled(CHAIN, odd=math.nan)


def test_large_integers_are_not_rounded_on_their_way_in_or_out(cluster):
    def run(annotation, make):
        @program
        def label(v: Vertex[annotation, int], messages):
            v.value = make(v.initial)
            v.vote_to_halt()

        return cluster.run(label, CHAIN, initial={"id": [1, 2, 3], "value": [2**60 + 1] * 3}).to_dict()[1]

    assert run(object, lambda it: it) == 2**60 + 1
    assert run(int | float, lambda it: it) == {"int": 2**60 + 1, "float": None}
    assert run(NDArray[numpy.int64], lambda it: numpy.array([it])) == [2**60 + 1]
    with pytest.raises(JobError, match="would round this array's integers"):
        run(numpy.ndarray, lambda it: numpy.array([it]))


@pytest.mark.parametrize("mode", ["always", "never"])
def test_a_class_that_is_defined_again_is_taken_or_explained(mode, cluster):
    def classes():
        return NamedTuple("Words", [("n", int)]), NamedTuple("Text", [("text", str)])

    (words, text), (new_words, new_text) = classes(), classes()

    @program
    def of_words(v: Vertex[words, int], messages):
        v.value = new_words(1)

    @program
    def of_text(v: Vertex[text, int], messages):
        v.value = new_text("a")
        v.vote_to_halt()

    assert cluster.run(of_text, CHAIN).to_dict()[1] == "a"
    with pytest.raises((CompileError, JobError), match="found Words; that class has been defined again"):
        cluster.run(of_words, CHAIN, compile=mode)


def restart(v):
    v.value = numpy.ones(2)
    return 1


def restart_through_another(v):
    return sum(restart(v) for _ in range(1))


def test_an_item_stays_that_of_the_value_that_has_been_replaced_meanwhile(cluster):
    @program
    def updating(v: Vertex[Array[float, 2], int], messages):
        v.value[0] += restart_through_another(v)
        v.vote_to_halt()

    @program
    def indexing(v: Vertex[Array[float, 2], int], messages):
        v.value[restart(v)] = 7
        v.vote_to_halt()

    @program
    def afterwards(v: Vertex[Array[float, 2], int], messages):
        v.value[0] = restart(v) + 6
        v.vote_to_halt()

    assert [cluster.run(it, CHAIN).to_dict()[1] for it in (updating, indexing)] == [[1, 1]] * 2
    assert cluster.run(afterwards, CHAIN, compile="always").to_dict()[1] == [7, 1]


def test_the_index_of_an_updated_item_is_evaluated_once(cluster):
    @program
    def histogram(v: Vertex[Array[int, 2, 3], int], messages):
        if v.superstep == 0:
            v.send_to_neighbours(v.id)
        else:
            v.value[1][min(messages)] += 1
        v.value[0, abs(-1)] += 2
        v.vote_to_halt()

    assert cluster.run(histogram, CHAIN, compile="always").to_dict()[3] == [0, 4, 0, 0, 0, 1]


def test_a_change_to_a_copy_that_nothing_reads_is_refused():
    class Model(NamedTuple):
        weights: Array[float, 2]

    def doubling(v: Vertex[Array[float, 2], int], messages):
        own = v.value
        own *= 2

    def swapping(v: Vertex[Model, int], messages):
        own = v.value.weights
        own[0] = own[1]

    for function in doubling, swapping:
        with pytest.raises(CompileError, match="the change would be lost, since `own` is a copy"):
            program(function)


def test_a_copy_is_not_tested_for_identity():
    def searching(v: Vertex[float, int], messages):
        if v.value is math.inf:
            v.vote_to_halt()

    with pytest.raises(CompileError, match="v.value is a copy, so `is` never holds; use =="):
        program(searching)


UNSEEN, NOBODY = "not seen yet", []


def test_a_constant_that_is_tested_for_identity_stays_itself(cluster):
    @program
    def testing(v, messages):
        if v.superstep == 0:
            v.value = {"all": [UNSEEN, NOBODY, math.inf, [], float("inf")]}
        else:
            v.value = [it is UNSEEN or it is NOBODY or it is math.inf for it in v.value["all"]]
            v.vote_to_halt()

    expected = [True, True, True, False, False]
    assert (testing.run_uncompiled(CHAIN)[1], cluster.run(testing, CHAIN).to_dict()[1]) == (
        expected,
        expected,
    )


def test_a_call_may_keep_flags_and_a_class_that_it_has_made(cluster):
    rights = enum.Flag("Rights", "READ WRITE")

    @program
    def making(v: Vertex[tuple[rights, object], int], messages):
        if v.superstep == 0:
            v.value = rights.READ | rights.WRITE, namedtuple("Point", "x y")(1, 2)
        else:
            v.value = v.value[0], v.value[1].y
            v.vote_to_halt()

    assert cluster.run(making, CHAIN).to_dict()[1] == {"_1": "READ|WRITE", "_2": 2}


@pytest.mark.parametrize("annotation", [numpy.ndarray, list[float]])
def test_a_sum_of_arrays_keeps_their_type(annotation):
    total = Sum(annotation)

    @program(combiner=sum)
    def adding(v: Vertex[object, annotation], messages):
        if v.superstep == 0:
            v.send(1, numpy.ones(1, "f4"))
            v.aggregate(total, numpy.ones(1, "u1"))
        v.value = repr([*messages, v.aggregated(total)])
        v.vote_to_halt()

    assert adding.run_uncompiled(CHAIN)[1] == "[array([3.], dtype=float32), array([3], dtype=uint8)]"


@functools.cache
def table_of(kind):
    return {"path": [0], "weights": numpy.ones(2), "ranks": {1: 1}}[kind]


def test_a_change_to_what_a_cached_function_has_returned_is_an_error(cluster):
    series = pandas.Series([1])

    @program
    def changing(v: Vertex[int, int], messages, change):
        change(v)
        v.vote_to_halt()

    for change in (
        lambda v: table_of("path").append(v.id),
        lambda v: table_of("weights").fill(v.id + 1),
        lambda v: table_of("ranks").update({1: v.id + 1}),
    ):
        with pytest.raises(JobError, match="has changed what `table_of` has returned"):
            cluster.run(changing, CHAIN, change=change)
    for change in lambda v: series.attrs.update(last=v.id), lambda v: setattr(series.index, "name", v.id):
        with pytest.raises(JobError, match="has changed `series`"):
            cluster.run(changing, CHAIN, change=change)
    assert len(cluster.run(changing, CHAIN, change=lambda v: table_of("ranks").setdefault(v.id, 0))) == 3


@pytest.mark.parametrize("seed", range(5))
def test_a_sum_keeps_apart_the_keys_that_share_a_set(seed):
    draw = random.Random(seed)
    edges = [(draw.randrange(12), draw.randrange(12)) for _ in range(40)]
    fans_type = dict[VertexId, dict[int, set[VertexId]]]
    fans = Sum(fans_type)

    @program(combiner=sum)
    def gather(v: Vertex[set[VertexId], fans_type], messages):
        if v.superstep == 0:
            part = dict.fromkeys(v.neighbours, dict.fromkeys((0, 1), {v.id}))  # noqa: RUF024
            v.aggregate(fans, part)
            v.send_to_neighbours(part)
        for message in messages:
            assert message[v.id] == v.aggregated(fans)[v.id]
            v.value = message[v.id][1]
        v.vote_to_halt()

    found = gather.run_uncompiled(edges)
    assert found == {it: {source for source, target in edges if target == it} for it in found}


def test_a_sum_of_tuples_of_any_length_is_refused():
    for hint in tuple[int, ...], dict[str, tuple[int, ...]]:
        with pytest.raises(TypeError, match="could join the tuples or add their items"):
            Sum(hint)


def test_what_an_object_remembers_of_itself_is_no_change(cluster):
    class State(enum.Flag):
        OPEN = 1
        SEEN = 2

    @dataclass
    class Count:
        vertices: int = 0

        @functools.cached_property
        def twice(self):
            return 2 * self.vertices

    count = Fold(Count, lambda one, other: Count(one.vertices + other.vertices), Count())

    @program
    def read(v: Vertex[int, int], messages):
        if v.superstep == 0:
            return v.aggregate(count, Count(1))
        v.value = v.aggregated(count).twice + (~State.OPEN).value
        v.vote_to_halt()

    assert cluster.run(read, CHAIN).to_dict() == dict.fromkeys((1, 2, 3), 8)


def test_a_slice_within_a_value_follows_its_array(cluster):
    @dataclass
    class Model:
        first: "dataclasses.InitVar[float]"
        score: float = 0.0

        def __post_init__(self, first):
            self.weights = numpy.arange(6.0).reshape(2, 3) + first
            self.column = self.weights[::-1, 1]

    @program
    def learn(v: Vertex[Model, int], messages):
        v.value.weights += 1
        v.value.score = float(v.value.column[0])
        if v.superstep == 2:
            v.vote_to_halt()

    assert cluster.run(learn, CHAIN).to_dict() == dict.fromkeys((1, 2, 3), 7.0)


@pytest.mark.filterwarnings("ignore:.*interpreted")
@pytest.mark.parametrize("value_type", [float, Array[float, 2]])
def test_a_program_runs_under_a_decorator_that_takes_any_arguments(value_type, cluster):
    def traced(function):
        return functools.wraps(function)(lambda *given, **named: function(*given, **named))

    @program
    @traced
    def degree(v: Vertex[value_type, float], messages):
        v.value = v.out_degree
        v.vote_to_halt()

    found = cluster.run(degree, CHAIN, compile="auto").to_dict()
    assert [numpy.mean(found[it]) for it in (1, 2, 3)] == [1, 1, 0]


def test_a_compiled_list_of_floats_rounds_no_integer(cluster):
    @program
    def with_id(v: Vertex[list[float], int], messages):
        v.value = [math.nan, v.id]
        v.vote_to_halt()

    assert cluster.run(with_id, [(1, 2**60)], compile="always").to_dict()[2**60][1] == 2**60
    with pytest.raises(JobError, match="would round this integer"):
        cluster.run(with_id, [(1, 2**60 + 1)], compile="always")


CONTENTS = {
    float: 1.5,
    int: 7,
    str: "seven",
    bytes: b"seven",
    tuple: (1, 2),
    frozenset: {1, 2},
    list: [1, 2],
    set: {1, 2},
    deque: [1, 2],
    dict: {"a": 1},
    Counter: {"a": -1},
    OrderedDict: {"b": 1, "a": 2},
}


@pytest.mark.parametrize("base", CONTENTS)
def test_a_subclass_of_a_built_in_type_is_not_constructed_again(base, cluster):
    content, is_fixed = CONTENTS[base], base.__hash__ is not None

    class Owned(base):
        def __new__(cls, owner):
            return super().__new__(cls, *[content] * is_fixed)

        def __init__(self, owner):
            super().__init__(*[content] * (not is_fixed))
            self.owner = owner + 1

    outside = Owned(10)

    @program
    def pass_on(v: Vertex[int, Owned], messages):
        if v.superstep == 0:
            v.send_to_neighbours(Owned(v.id))
        for message in messages:
            assert type(message) is Owned and message == outside == base(content)
            v.value = message.owner + outside.owner
        v.vote_to_halt()

    assert cluster.run(pass_on, CHAIN).to_dict() == {1: 0, 2: 13, 3: 14}


def test_a_dictionarys_factory_and_attributes_and_a_private_slot_are_kept(cluster):
    class Tally(defaultdict):
        def __init__(self):
            super().__init__(int)

    class Fields(dict):
        def __init__(self):
            self.__dict__ = self

    class Hidden:
        __slots__ = ("__number",)

        def __init__(self, number):
            self.__number = number

        def number(self):
            return self.__number

    @program
    def count(v: Vertex[int, tuple[Tally, Fields, Hidden]], messages):
        if v.superstep == 0:
            v.send_to_neighbours((Tally(), Fields(), Hidden(v.id)))
        for tally, fields, hidden in messages:
            fields.new = tally["new"] + hidden.number()
            v.value = fields["new"]
        v.vote_to_halt()

    assert cluster.run(count, CHAIN).to_dict() == {1: 0, 2: 1, 3: 2}


def test_a_sum_uses_the_plus_of_a_named_tuple(cluster):
    class Range(NamedTuple):
        low: float
        high: float

        def __add__(self, other):
            return Range(min(self.low, other.low), max(self.high, other.high))

    whole = Sum(Range)

    @program(combiner=sum)
    def span(v: Vertex[float, Range], messages):
        if v.superstep == 0:
            v.send(3, Range(v.id, v.id))
            v.aggregate(whole, Range(v.id, v.id))
        for message in messages:
            assert message == v.aggregated(whole)
            v.value = message.high - message.low
        v.vote_to_halt()

    assert cluster.run(span, CHAIN).to_dict()[3] == 2
    with pytest.raises(CompileError, match="has its own `\\+`"):
        cluster.run(span, CHAIN, compile="always")


@pytest.mark.xfail(strict=True, reason="journal/bugs/objects-that-hold-each-other-in-sets-are-refused.md")
def test_objects_with_their_own_hash_may_hold_each_other_in_sets(cluster):
    @dataclass(unsafe_hash=True)
    class Town:
        name: str
        near: set = field(default_factory=set, compare=False)

    one, other = Town("one"), Town("other")
    one.near.add(other)
    other.near.add(one)

    @program
    def are_near(v: Vertex[bool, int], messages):
        v.value = one in other.near and other in one.near
        v.vote_to_halt()

    assert all(cluster.run(are_near, CHAIN).to_dict().values())


def test_subclasses_of_arrays_and_exceptions_arrive_as_they_were_sent(cluster):
    class Lengths(numpy.ndarray):
        def __array_finalize__(self, source):
            self.scale = getattr(source, "scale", 1)

    class MissingError(KeyError):
        def __init__(self, vertex):
            super().__init__(f"no {vertex}")

    @program
    def tell(v: Vertex[str, tuple[Lengths, MissingError]], messages):
        if v.superstep == 0:
            lengths = numpy.array([v.id]).view(Lengths)
            lengths.scale = 1000
            v.send_to_neighbours((lengths, MissingError(v.id)))
        for lengths, error in messages:
            v.value = f"{lengths[0] * lengths.scale}, {error.args[0]}"
        v.vote_to_halt()

    assert cluster.run(tell, CHAIN).to_dict()[3] == "2000, no 2"


def test_a_part_with_its_own_plus_leaves_the_rest_of_a_sum_as_declared(cluster):
    class Least(NamedTuple):
        number: int

        def __add__(self, other):
            return min(self, other)

    class Basket(NamedTuple):
        items: Counter[Least]
        least: Least

    baskets = Sum(Basket)

    @program
    def shop(v: Vertex[int, int], messages):
        if v.superstep == 0:
            return v.aggregate(baskets, Basket({Least(0): 1}, Least(v.id)))
        v.value = v.aggregated(baskets).items.total() + 10 * v.aggregated(baskets).least.number
        v.vote_to_halt()

    assert cluster.run(shop, CHAIN).to_dict()[1] == 13


def test_a_row_and_a_column_do_not_take_their_table_along():
    table = numpy.zeros((100, 100))
    assert len(keeping.dumps((table[1], table[:, 1]))) < table.nbytes / 10


def test_a_descriptor_does_not_convert_an_attribute_again():
    class Cents:
        def __set__(self, instance, euros):
            vars(instance)["price"] = 100 * euros

    class Basket(list):
        price = Cents()

    basket = Basket()
    basket.price = 2
    with keeping.knowing([Basket]):
        assert keeping.current.get().loads(keeping.dumps(basket)).price == 200


def test_a_lazy_copy_of_pandas_stays_a_copy():
    series = pandas.Series([1.0, 2.0])
    original, renamed = keeping.current.get().loads(keeping.dumps((series, series.rename("other"))))
    original.iloc[0] = 3
    assert renamed.iloc[0] == 1


class Registry(dict):
    issued = 0

    def issue(self):
        self.issued += 1


@pytest.mark.parametrize(
    ("shared", "change"),
    [(Registry(), Registry.issue), (numpy.random.default_rng(1), lambda it: it.random())],
)
def test_a_change_to_a_broadcast_generator_or_to_a_containers_attribute_is_an_error(shared, change, cluster):
    given = Broadcast(object)

    @program(master=lambda master: master.broadcast(given, copy.deepcopy(shared)))
    def changing(v: Vertex[int, int], messages):
        if v.superstep == 1:
            change(v.aggregated(given))
            v.vote_to_halt()

    with pytest.raises(JobError, match="has changed what all vertices read"):
        cluster.run(changing, CHAIN)


@pytest.mark.xfail(strict=True, reason="journal/bugs/a-compiled-list-of-floats-makes-floats-of-integers.md")
def test_an_integer_in_a_compiled_list_of_floats_computes_as_an_integer(cluster):
    @program
    def scramble(v: Vertex[float, list[float]], messages):
        if v.superstep == 0:
            v.send(v.id, [v.id, 0.5])
        for message in messages:
            v.value = message[0] * 6364136223846793005 % 1000
        v.vote_to_halt()

    assert cluster.run(scramble, CHAIN, compile="auto").to_dict()[1] == 5
