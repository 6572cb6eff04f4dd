"""Says when the machine has room for more tests, as `make` does with its options `-j` and `-l`.

The unit is a slot, which stands for one small cluster or one busy thread. The timeouts of the tests'
processes are real, so a quarter of the cores is kept idle for whichever of them wakes next.
"""

import os
from collections import deque
from pathlib import Path

CORES = os.sched_getaffinity(0)
# So many slots are given out however busy the machine is, lest other work stop the tests for good.
LEAST_SLOTS = int(os.environ.get("RUST_TEST_THREADS") or min(8, 2 * len(CORES)))
MOST_SLOTS = max(LEAST_SLOTS, len(CORES))
IDLE_SHARE = 1 / 4
SAMPLES_KEPT = 10


def idle_and_all_ticks() -> tuple[int, int]:
    """Time that the host withholds from a core is not idle, and neither is time spent waiting for a disk."""
    names = {f"cpu{core}" for core in CORES}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [list(map(int, words[1:9])) for words in lines if words[0] in names]
    return sum(core[3] for core in ticks), sum(map(sum, ticks))


class Budget:
    def __init__(self) -> None:
        self._samples = deque([idle_and_all_ticks()], SAMPLES_KEPT)
        self._may_grow = False

    def look_at_cores(self) -> None:
        self._samples.append(idle_and_all_ticks())
        idle, total = (new - old for old, new in zip(self._samples[0], self._samples[-1], strict=True))
        self._may_grow = idle > IDLE_SHARE * total

    def grants(self, wanted: int, in_use: int) -> bool:
        """Beyond the least number it grants one request for each look, lest it outrun what it has seen."""
        if in_use == 0 or in_use + wanted <= LEAST_SLOTS:
            return True
        is_granted, self._may_grow = self._may_grow and in_use + wanted <= MOST_SLOTS, False
        return is_granted
