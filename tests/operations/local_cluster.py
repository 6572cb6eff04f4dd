"""A cluster of local processes, whose pages a browser can look at."""

import atexit
import os
import signal
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

from support import eventually, lockstep, status

# Long enough for a page to name a paused worker before the coordinator gives up on it.
FAILURE_TIMEOUT = "20s"


def free_port() -> int:
    """Reserves a port until the tests end. The kernel gives a bound port to nobody who asks for any, and a
    server that sets SO_REUSEADDR can still take it, because the reservation does not listen."""
    reservation = socket.socket()
    atexit.register(reservation.close)
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation.getsockname()[1]


class Cluster:
    """Each process leads a group, so that a signal reaches a worker's executor too."""

    def __init__(self, folder: Path):
        self.folder = folder
        self.store = folder / "store"
        self.processes: list[subprocess.Popen] = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            if process.returncode is None:
                kill(process)

    def start(self, *words) -> subprocess.Popen:
        command = ["setpriv", "--pdeathsig", "KILL", "lockstep", *map(str, words), "--store", self.store]
        self.processes.append(subprocess.Popen(command, start_new_session=True))
        return self.processes[-1]

    def coordinator(self, port: int, host: str = "127.0.0.1") -> subprocess.Popen:
        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        process = self.start("coordinator", "--http", f"{host}:{port}", "--failure-timeout", FAILURE_TIMEOUT)
        eventually("the coordinator serves HTTP", listens)
        return process

    def workers(self, *names: str) -> list[subprocess.Popen]:
        started = [self.start("worker", "--name", name, "--threads", 1, "--memory", "1GiB") for name in names]
        eventually("the workers join", lambda: {w["name"] for w in status(self.store)["workers"]} >= {*names})
        return started

    def submit(self, job: str, program: str, edges, *options):
        places = ["--store", self.store, "--input", edges, "--output", self.folder / job]
        lockstep("submit", program, "--job-id", job, *places, *options)

    def await_checkpoint(self, job: str, superstep: int):
        """Returns once the job has a checkpoint, and has reached that superstep."""

        def is_there():
            now = status(self.store, job)
            return now["checkpoint_superstep"] and now["superstep"] >= superstep

        eventually(f"{job} has a checkpoint and reaches superstep {superstep}", is_there)


def pause(process: subprocess.Popen):
    os.killpg(process.pid, signal.SIGSTOP)


def kill(process: subprocess.Popen):
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()
