"""Open bugs of aggregators. Each has a page in journal/bugs."""

import math

import pytest

import lockstep
from lockstep import Max, Vertex, VertexId, program

PAGE = "journal/bugs/infinity-beside-a-string-stays-text.md"


@pytest.mark.interpreted
@pytest.mark.xfail(strict=True, raises=AssertionError, reason=PAGE)
def test_an_infinite_float_beside_a_string_id_is_a_float() -> None:
    farthest = Max(tuple[float, VertexId])

    @program
    def reporting(v: Vertex[int, int], messages):
        v.aggregate(farthest, (math.inf, v.id))
        v.vote_to_halt()

    found = lockstep.run(reporting, [("a", "b")], workers=1).aggregators
    assert found == {"farthest": {"_1": math.inf, "_2": "b"}}
