"""A program in a file gets the arguments that its caller has given, although they travel as text."""

import math

import numpy
import pytest

import lockstep
from lockstep.arguments import literal

ECHO = """
from lockstep import Vertex, VertexId, program


@program
def echo(vertex: Vertex[str, int], messages, towns: list[str], note: str, starts: set[VertexId], other):
    vertex.value = repr([towns, note, vertex.id in starts, other])
    vertex.vote_to_halt()
"""


@pytest.mark.parametrize(
    ("towns", "other"),
    [
        (["Paris, Texas", " Rome", ""], ["a", "b"]),
        (["[x]"], "17"),
        ([], {"a": (1, None), 2: [0.1]}),
        (numpy.array(["a,b"]), [1.5, math.inf]),
    ],
)
def test_lists_and_strings_arrive_as_they_were_given(tmp_path, towns, other):
    (file := tmp_path / "echo.py").write_text(ECHO)
    given = {"towns": towns, "note": "[1, 2]", "starts": ["a,b", "c"], "other": other}
    found = lockstep.run(file, [("a,b", "c")], workers=1, **given).to_dict()
    assert found["a,b"] == repr([list(map(str, towns)), "[1, 2]", True, other])


def test_a_set_is_spelt_in_one_order_and_an_object_is_refused():
    assert literal("it", [set("cab"), set()]) == "[{'a', 'b', 'c'}, set()]"
    with pytest.raises(lockstep.UsageError, match="import the function"):
        literal("it", [object()])
