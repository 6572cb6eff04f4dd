"""Watches, in the kernel's own counts, how much memory each worker and its executors hold together."""

import contextlib
import os
import time
from pathlib import Path

from client import in_background

LOOK_EVERY_SECONDS = 0.1


def resident_bytes(pid):
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return 0


class Gauge:
    def __init__(self, machines):
        self.peaks = {machine.name: 0 for machine in machines}
        in_background(self.watch, machines)

    def watch(self, machines):
        while True:
            for machine in machines:
                held = sum(map(resident_bytes, [machine.process.pid, *machine.children()]))
                self.peaks[machine.name] = max(self.peaks[machine.name], held)
            time.sleep(LOOK_EVERY_SECONDS)
