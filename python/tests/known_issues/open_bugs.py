"""How a test says that it shows an open bug. `page` is the name of the bug's page in journal/bugs."""

import pytest


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


def expected_to_fail(page: str) -> pytest.MarkDecorator:
    """For a case that is quick and small, and has the same outcome every time. It always runs."""
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")


def fails_on_request(page: str) -> pytest.MarkDecorator:
    """For a case that is slow or large, or depends on timing. It is reported as an expected failure unrun.

    `pytest --runxfail` runs it, and it then fails with `BrokenPromise` for as long as the bug is there.
    """
    return pytest.mark.xfail(run=False, raises=BrokenPromise, reason=f"journal/bugs/{page}.md")
