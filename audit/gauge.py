"""Watches, in the kernel's own counts, which workers have an executor and how much memory they hold."""

import contextlib
import os
import time
from pathlib import Path

from client import in_background
from machines import state_of

LOOK_EVERY_SECONDS = 0.1


def resident_bytes(pid):
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return 0


class Gauge:
    def __init__(self, machines, log):
        self.peaks = {machine.name: 0 for machine in machines}
        in_background(self.watch, machines, log)

    def watch(self, machines, log):
        last = None
        while True:
            working = []
            for machine in machines:
                executors = machine.children()
                held = sum(map(resident_bytes, [machine.process.pid, *executors]))
                self.peaks[machine.name] = max(self.peaks[machine.name], held)
                working += [machine.name] * any(state_of(pid) not in "TZX" for pid in executors)
            if working != last:
                log.note("executors", workers=working)
            last = working
            time.sleep(LOOK_EVERY_SECONDS)
