"""Open bugs of programs in Python. Each has a page in journal/bugs."""

import pytest

from lockstep import Vertex, program

PAGE = "journal/bugs/a-string-id-was-in-no-set-of-strings.md"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=PAGE)
def test_a_string_id_is_found_among_strings_that_a_call_has_made() -> None:
    @program
    def finding(v: Vertex[bool, int], messages, names="a,b"):
        v.value = v.id in set(names.split(","))
        v.vote_to_halt()

    assert finding.run_uncompiled([("a", "c")]) == {"a": True, "c": False}
