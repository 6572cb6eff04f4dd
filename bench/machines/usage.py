"""Records what a machine's cores do, for which programs, and what its interface sends. Counts only grow."""

import argparse
import collections
import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

import counters
import fleet

EVERY_SECONDS = 0.5
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def cores() -> dict[str, int]:
    """`disk` is idle time in which a thread waited for one, and `stolen` is what the host gave to others."""
    figures = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, disk, hard, soft, stolen = map(int, figures)
    return {"user": user + nice, "system": system + hard + soft, "idle": idle, "disk": disk, "stolen": stolen}


def processes(binary: str) -> Iterator[tuple[tuple[str, str], int]]:
    """Gives the ticks of each process, by its id and by what they count towards."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            name, _, rest = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
            user, system = map(int, rest.split()[11:13])
            if name in (binary, "exe") or name.startswith("lockstep"):
                yield (pid, "engine"), user
                yield (pid, "engine_kernel"), system
            else:
                yield (pid, "store" if name == "weed" else "other"), user + system


def record(options: argparse.Namespace) -> None:
    programs: collections.Counter[str] = collections.Counter()
    before: dict[tuple[str, str], int] = {}
    while True:
        now = dict(processes(Path(options.binary).name))
        for key, ticks in now.items():
            programs[key[1]] += max(ticks - before.get(key, 0), 0)
        before = now
        sample = {"at": round(time.time(), 2), "cores": cores(), "programs": programs}
        fleet.append(options.results / f"{options.host}-ticks.jsonl", sample | {"net": counters.read_own()})
        time.sleep(EVERY_SECONDS - time.time() % EVERY_SECONDS)
