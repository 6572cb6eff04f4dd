"""Runs tasks in their order, as many at a time as the budget allows.

A test that has several cases asks for a slot for each further one that it would run at once. It connects to
the socket that `LOCKSTEP_TEST_BUDGET` names, waits for a byte, and holds the slot until it hangs up or dies.
Such requests go before new tasks, since a test that has begun should end soon.
"""

import os
import socket
import subprocess
import tempfile
import time
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from .budget import Budget

TURN_SECONDS = 0.1


@dataclass(frozen=True)
class Task:
    name: str
    command: list[str]
    folder: Path
    slots: int
    env: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Outcome:
    task: Task
    code: int
    seconds: float
    output: str


class Run:
    def __init__(self, task: Task, budget_address: str) -> None:
        self.task, self._began = task, time.monotonic()
        # A process that outlived its test would hold a pipe open.
        self._log = tempfile.TemporaryFile("w+", errors="replace")  # noqa: SIM115
        env = {**os.environ, **task.env, "LOCKSTEP_TEST_BUDGET": budget_address}
        self.process = subprocess.Popen(
            task.command, cwd=task.folder, env=env, stdout=self._log, stderr=self._log
        )

    def outcome(self) -> Outcome:
        with self._log:
            self._log.seek(0)
            return Outcome(self.task, self.process.wait(), time.monotonic() - self._began, self._log.read())


class Requests:
    """The cases that wait for a slot, and those that hold one."""

    def __init__(self, listener: socket.socket) -> None:
        self._listener = listener
        self.waiting: list[socket.socket] = []
        self.granted: list[socket.socket] = []

    def update(self) -> None:
        with suppress(BlockingIOError):
            while True:
                self.waiting.append(self._listener.accept()[0])
        self.waiting = list(filter(self._stays_open, self.waiting))
        self.granted = list(filter(self._stays_open, self.granted))

    def grant_first(self) -> None:
        self.granted.append(self.waiting.pop(0))
        with suppress(ConnectionError):
            self.granted[-1].send(b"+")

    @staticmethod
    def _stays_open(connection: socket.socket) -> bool:
        try:
            with suppress(ConnectionError):
                connection.recv(1, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return True
        connection.close()
        return False


def run_all(tasks: Iterable[Task]) -> Iterator[Outcome]:
    """Gives each task's outcome as it ends."""
    with tempfile.TemporaryDirectory() as folder, socket.socket(socket.AF_UNIX) as listener:
        address = f"{folder}/budget"
        listener.bind(address)
        listener.listen()
        listener.setblocking(False)
        budget, requests, waiting = Budget(), Requests(listener), deque(tasks)
        runs: list[Run] = []

        def slots_in_use() -> int:
            return len(requests.granted) + sum(run.task.slots for run in runs)

        while waiting or runs:
            time.sleep(TURN_SECONDS)
            budget.look_at_cores()
            requests.update()
            for run in [run for run in runs if run.process.poll() is not None]:
                runs.remove(run)
                yield run.outcome()
            while requests.waiting and budget.grants(1, slots_in_use()):
                requests.grant_first()
            while waiting and budget.grants(waiting[0].slots, slots_in_use()):
                runs.append(Run(waiting.popleft(), address))
