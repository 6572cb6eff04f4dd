"""A cluster of local processes, whose pages a browser can look at."""

import atexit
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

from support import ROOT, eventually, lockstep

sys.path.append(str(ROOT / "audit"))
from processes import Processes, kill  # noqa: E402, F401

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


class Cluster(Processes):
    def __init__(self, folder: Path):
        super().__init__("lockstep", folder / "store")
        self.folder = folder

    def coordinator(self, port: int, host: str = "127.0.0.1") -> subprocess.Popen:
        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        process = self.start_node(
            "coordinator", "--create-store", "--http", f"{host}:{port}", "--failure-timeout", FAILURE_TIMEOUT
        )
        eventually("the coordinator serves HTTP", listens)
        return process

    def workers(self, *names: str) -> list[subprocess.Popen]:
        started = [
            self.start_node("worker", "--name", name, "--threads", 1, "--memory", "1GiB") for name in names
        ]
        self.await_workers(names)
        return started

    def submit(self, job: str, program: str, edges, *options):
        places = ["--store", self.store, "--input", edges, "--output", self.folder / job]
        lockstep("submit", program, "--job-id", job, *places, *options)

    def await_checkpoint(self, job: str, superstep: int):
        """Returns once the job has a checkpoint, and has reached that superstep."""

        def is_there():
            now = self.status(job)
            return now["checkpoint_superstep"] and now["superstep"] >= superstep

        eventually(f"{job} has a checkpoint and reaches superstep {superstep}", is_there)


def pause(process: subprocess.Popen):
    os.killpg(process.pid, signal.SIGSTOP)
