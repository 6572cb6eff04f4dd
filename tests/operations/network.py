"""A network namespace that leads nowhere, for tests whose processes need addresses of their own."""

import os
import subprocess
from contextlib import contextmanager

import pytest

SUBNET = "198.51.100"


class Network:
    """Its bridge has the address 1 of the subnet. What is started in it dies with the tests."""

    def __init__(self, holder_pid: int):
        self.holder_pid = holder_pid
        self.env = dict(os.environ)
        self.run("sh", "-ec", "ip link set lo up; ip link add switch up type bridge")
        self.run("ip", "address", "add", f"{SUBNET}.1/24", "dev", "switch")

    @contextmanager
    def start(self, words, env=None, **pipes):
        enter = ["nsenter", f"--target={self.holder_pid}", "--user", "--net", "--preserve-credentials"]
        words = [*enter, "setpriv", "--pdeathsig", "KILL", *words]
        with subprocess.Popen(words, env=env or self.env, text=True, **pipes) as process:
            try:
                yield process
            finally:
                process.kill()

    def run(self, *words) -> str:
        """Runs a command that must succeed, and gives its standard output."""
        with self.start(words, stdout=subprocess.PIPE) as process:
            output = process.communicate(timeout=100)[0]
            assert process.returncode == 0, words
            return output


@contextmanager
def own_network():
    words = ["unshare", "--map-root-user", "--net", "sh", "-c", "echo && exec cat"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("needs user namespaces, which this system forbids")
        yield Network(holder.pid)
