"""Runs a machine's workers, and records their connections."""

import argparse
import collections
import contextlib
import os
import shutil
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import fleet

COUNT_EVERY_SECONDS = 5
# `breakdown` reads these lines, and a victim learns from them that writing has begun.
LOG = "warn,lockstep=info,lockstep_executor=debug,lockstep_timing=trace"


def name_of(number: int) -> str:
    return f"worker-{number:04}"


class Worker(fleet.Service):
    """A worker with a scratch folder of its own. `machine` is None if it is to name its machine itself."""

    def __init__(
        self,
        options: argparse.Namespace,
        name: str,
        machine: str | None,
        more: Sequence[object],
        env: dict[str, str],
    ) -> None:
        self.name, self.machine, self.scratch = name, machine, options.scratch / name
        self.command = [options.binary, "worker", "--store", options.store, "--scratch", self.scratch, *more]
        super().__init__([], options.results / f"{name}.log", env)

    def start(self) -> None:
        names = ["--name", self.name, *(["--machine", self.machine] if self.machine else [])]
        self.words = [*map(str, self.command), *names]
        self.scratch.mkdir(exist_ok=True)
        super().start()

    def lose_machine(self) -> None:
        """The next start is that of a worker that the cluster has never seen, with an empty disk."""
        self.stop()
        shutil.rmtree(self.scratch)
        self.name, self.machine = f"{self.name}n", self.machine and f"{self.machine}n"


@contextlib.contextmanager
def running(
    options: argparse.Namespace,
    number: int,
    port: int,
    more: Sequence[object],
    machine: str | None = None,
) -> Iterator[Worker]:
    name, gateway = name_of(number), fleet.gateway_for(options, number)
    words = ["--listen", f"{options.bind}:{port}", "--advertise", f"{options.host}:{port}", *more]
    env = {"LOCKSTEP_LOG": LOG} | fleet.environment(gateway)
    fleet.record_machine(options, "worker")
    with fleet.alone(options, name), Worker(options, name, machine, words, env) as worker:
        fleet.in_background(fleet.keep_warm, [gateway], options.keep_warm)
        fleet.in_background(record_connections, worker, options.results / f"{name}-connections.jsonl")
        yield worker


def count_connections(pid: int) -> list[int]:
    """Counts the connections of a worker and its executor, by what is at the other end."""
    sockets = set()
    with contextlib.suppress(OSError):
        children = " ".join(file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/children"))
        for process in [pid, *children.split()]:
            for file in os.scandir(f"/proc/{process}/fd"):
                with contextlib.suppress(OSError):
                    sockets.add(os.readlink(file))
    kinds = {fleet.S3_PORT: "store", fleet.COORDINATOR_PORT: "coordinator"}
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    ports = (
        int(row[2].partition(":")[2], 16)
        for row in rows
        if row[3] == "01" and f"socket:[{row[9]}]" in sockets
    )
    counts = collections.Counter(kinds.get(port, "peers") for port in ports)
    return [counts["peers"], counts["store"], counts["coordinator"]]


def record_connections(worker: fleet.Service, file: Path) -> None:
    before = None
    while True:
        if (counts := count_connections(worker.process.pid)) != before:
            fleet.append(file, [round(time.time(), 1), *counts])
        before = counts
        time.sleep(COUNT_EVERY_SECONDS)
