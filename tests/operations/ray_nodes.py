"""A real Ray cluster of several nodes on this machine, in a network namespace that leads nowhere.

Each node has an address and a process namespace of its own, so one signal takes all that runs on it.
"""

import os
import secrets
import subprocess
import tempfile
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from network import SUBNET, own_network

HEAD = f"{SUBNET}.1"


@dataclass(frozen=True)
class Process:
    pid: int
    parent_pid: int
    words: list[str]
    node: str | None


class RayNodes:
    def __init__(self, stack: ExitStack):
        self._stack, self._nodes = stack, {}
        self._network = stack.enter_context(own_network())
        self.start, self.run = self._network.start, self._network.run
        # Without this file, the head asks the clouds' metadata services where it runs.
        home = stack.enter_context(tempfile.TemporaryDirectory())
        Path(home, "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
        self._network.env |= {
            "HOME": home,
            "RAY_ADDRESS": f"{HEAD}:6379",
            "RAY_AUTH_MODE": "token",
            "RAY_AUTH_TOKEN": secrets.token_hex(),
            # Ray's sockets go here, and their paths must be short.
            "RAY_TMPDIR": stack.enter_context(tempfile.TemporaryDirectory(prefix="ray-")),
            "RAY_USAGE_STATS_ENABLED": "0",
            "RAY_memory_monitor_refresh_ms": "0",
        }
        self.run("ip", "route", "add", "local", f"{SUBNET}.0/24", "dev", "lo")
        self.add(HEAD, "--head", "--include-dashboard=false", "--num-cpus=0", "--memory=1000000")

    def add(self, address, *options, env=None):
        """Returns once the node has joined."""
        own_processes = ["unshare", "--pid", "--mount-proc", "--kill-child"]
        start = f"ray start --block --node-ip-address={address} --object-store-memory=80000000".split()
        role = [] if address == HEAD else [f"--address={HEAD}:6379"]
        ports = ["--min-worker-port=0", "--max-worker-port=0"]
        node = self._nodes[address] = self._stack.enter_context(
            self.start(
                [*own_processes, *start, *role, *ports, *options],
                env={**self._network.env, "TEST_NODE": address, "PYTHONUNBUFFERED": "1", **(env or {})},
                stdout=subprocess.PIPE,
            )
        )
        assert any("Ray runtime started" in line for line in node.stdout), f"{address} did not start"

    def kill(self, address):
        self._nodes.pop(address).kill()

    def processes(self):
        found, network = [], os.readlink(f"/proc/{self._network.holder_pid}/ns/net")
        for folder in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if os.readlink(folder / "ns/net") == network:
                    env = dict(it.partition("=")[::2] for it in _strings(folder / "environ"))
                    parent_pid = int((folder / "stat").read_text().rpartition(")")[2].split()[1])
                    words = _strings(folder / "cmdline")
                    found.append(Process(int(folder.name), parent_pid, words, env.get("TEST_NODE")))
        return found


def _strings(file):
    return file.read_text(errors="replace").split("\0")
