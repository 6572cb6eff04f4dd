"""Starts and ends a cluster's processes for the audit, the tests of operations and the benchmarks."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterable
from typing import Any

Process = subprocess.Popen[bytes]
JOINING_TIMEOUT_SECONDS = 90
COMMAND_TIMEOUT_SECONDS = 120


def spawn(words: Iterable[object], **how: Any) -> Process:
    """The process leads a group, so that a signal to a worker can reach its executor too."""
    return subprocess.Popen(list(map(str, words)), start_new_session=True, **how)


def kill(process: Process) -> None:
    if process.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Processes(contextlib.ExitStack):
    """The coordinators and workers of one store. They end on exit, or with their parent thread."""

    def __init__(self, binary: object, store: object) -> None:
        super().__init__()
        self.binary, self.store = binary, store
        self.processes: list[Process] = []

    def start(self, words: Iterable[object], **how: Any) -> Process:
        self.processes.append(process := spawn(["setpriv", "--pdeathsig", "KILL", *words], **how))
        self.callback(kill, process)
        return process

    def start_node(self, *words: object, **how: Any) -> Process:
        return self.start([self.binary, *words, "--store", self.store], **how)

    def status(self, *job: str) -> dict[str, Any]:
        words = [self.binary, "status", *job, "--json", "--store", self.store]
        return json.loads(subprocess.check_output(list(map(str, words)), timeout=COMMAND_TIMEOUT_SECONDS))

    def await_workers(self, names: Iterable[str]) -> None:
        deadline, missing = time.monotonic() + JOINING_TIMEOUT_SECONDS, set(names)
        while missing := missing - {worker["name"] for worker in self.status()["workers"]}:
            assert time.monotonic() < deadline, f"{missing} did not join"
            time.sleep(0.05)
