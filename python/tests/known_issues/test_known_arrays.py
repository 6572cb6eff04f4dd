"""Open bugs in compiling arrays. Each has a page in journal/bugs."""

import numpy
from test_known_upkeep import demand, known

import lockstep
from lockstep import Array, Messages, Vertex


@lockstep.program()
def add_to_ones(
    vertex: Vertex[Array[float, 8], Array[float, 8]], messages: Messages[Array[float, 8]]
) -> None:
    vertex.value = numpy.array(sum(messages) + 1.0)
    vertex.vote_to_halt()


@known("an-array-without-axes-is-read-beyond-its-end")
def test_an_array_of_the_sum_of_no_arrays_stands_for_all_items() -> None:
    assert add_to_ones.run_uncompiled([(1, 2)])[1].tolist() == [1.0] * 8
    value = lockstep.run(add_to_ones, [(1, 2)], workers=1).to_dict()[1]
    demand(value == [1.0] * 8, value)
