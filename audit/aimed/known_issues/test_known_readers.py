"""Readers that rename an output's marker between two calls of the leader."""

import time

import pytest
from rig import Rig
from test_readers import (
    LOOK_BEGINS,
    LOOK_HAS_FOUND,
    MARKER,
    NEEDS_STRACE,
    OUTPUT,
    PART,
    await_call,
    await_file,
)

pytestmark = NEEDS_STRACE

LOCK = OUTPUT / "_BUSY"
CLOCK_TICK_SECONDS = 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rename changes the marker's time")
def test_p34_a_reader_may_take_a_part_while_it_holds_the_marker() -> None:
    with Rig() as rig:
        await_file(rig, MARKER)
        MARKER.rename(LOCK)
        PART.rename("taken")
        time.sleep(CLOCK_TICK_SECONDS)
        LOCK.rename(MARKER)
        status = rig.until(OUTPUT.name)
        assert status["state"] == "done", status["reason"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the renamed marker passes for an intrusion")
def test_p29_a_reader_that_takes_the_marker_twice_keeps_the_parts() -> None:
    with Rig() as rig:
        await_file(rig, MARKER)
        MARKER.rename(LOCK)
        await_call(rig, LOOK_BEGINS)
        LOCK.rename(MARKER)
        await_call(rig, LOOK_HAS_FOUND)
        MARKER.rename(LOCK)
        status = rig.until(OUTPUT.name)
        assert PART.exists(), f"the answer has been deleted: {status['reason']}"
