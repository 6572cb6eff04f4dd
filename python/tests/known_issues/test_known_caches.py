"""A package's cache passes for a change. The bug has a page in journal/bugs."""

import difflib
import functools

import pytest

import lockstep
from lockstep import JobError, Vertex, program

pytestmark = pytest.mark.interpreted
PAGE = "journal/bugs/reading-a-packages-object-failed-the-job.md"
MATCHER = difflib.SequenceMatcher(a="ab", b="ac")


@functools.cache
def matcher():
    return difflib.SequenceMatcher(a="ab", b="ac")


@pytest.mark.parametrize(
    "get",
    [
        matcher,
        pytest.param(lambda: MATCHER, marks=pytest.mark.xfail(strict=True, raises=JobError, reason=PAGE)),
    ],
)
def test_a_packages_object_may_fill_a_cache_as_it_is_read(get) -> None:
    @program
    def matching(v: Vertex[float, int], messages):
        v.value = get().ratio()
        v.vote_to_halt()

    assert lockstep.run(matching, [(1, 2)], workers=1).to_dict() == {1: 0.5, 2: 0.5}
