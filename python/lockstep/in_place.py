"""Tells from the bytecode whether a reading of `vertex.value` begins a change to it.

A value of only numbers and arrays is copied when it is read. A statement such as `vertex.value[0] += 1` or
`vertex.value.fill(0)` gives that copy no name, so it must reach the vertex's own arrays, or be lost.
"""

import dis
import functools
import itertools
from types import CodeType, FrameType


def begins_a_change(reader: FrameType) -> bool:
    return reader.f_lasti in changing_readings(reader.f_code)


@functools.cache
def changing_readings(code: CodeType) -> set[int]:
    """Gives the offsets of the readings that begin an assigned item, or a call whose result is dropped."""
    readings: dict[tuple[int | None, int | None], list[int]] = {}
    offsets: set[int] = set()
    for step, following in itertools.pairwise(dis.get_instructions(code)):
        line, _, column, _ = step.positions or (None,) * 4
        is_dropped = step.opname.startswith("CALL") and following.opname == "POP_TOP"
        if step.opname == "LOAD_ATTR" and step.argval == "value":
            # A frame may name any place between an instruction and the next.
            readings.setdefault((line, column), []).extend(range(step.offset, following.offset))
        elif step.opname in ("STORE_SUBSCR", "STORE_SLICE") or is_dropped:
            offsets.update(readings.pop((line, column), ()))
    return offsets
