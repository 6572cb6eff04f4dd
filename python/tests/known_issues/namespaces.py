"""Disks and networks that only one test sees. They need root."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from sites import Site, do


class Namespace:
    """A namespace of the `kind` "mount" or "net", which lasts as long as the site."""

    def __init__(self, site: Site, kind: str) -> None:
        words = ["unshare", f"--{kind}", "sh", "-c", "echo && exec cat"]
        holder = site.enter_context(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert holder.stdout.readline()
        self.pid = holder.pid
        self.enter = f"nsenter --target {self.pid} --{kind} --wd"

    def do(self, *lines: str) -> None:
        for line in lines:
            do(f"{self.enter} {line}")

    def take_commands(self, monkeypatch: pytest.MonkeyPatch) -> None:
        """Every later `lockstep` runs in here."""
        command = Path("commands/lockstep").absolute()
        command.parent.mkdir()
        command.write_text(f'#!/bin/sh\nexec {self.enter} {shutil.which("lockstep")} "$@"\n')
        command.chmod(0o755)
        monkeypatch.setenv("PATH", str(command.parent), prepend=os.pathsep)


class Disk(Namespace):
    """The test's commands see it as `disk`, and the test itself as `path`."""

    def __init__(self, site: Site) -> None:
        super().__init__(site, "mount")
        self.do("mkdir disk", "mount -t tmpfs -o mode=755 tmpfs disk")
        self.path = Path(f"/proc/{self.pid}/cwd/disk")

    def resize(self, size: float) -> None:
        self.do(f"mount -o remount,size={int(size)} disk")

    def staged_bytes(self) -> int:
        return sum(part.stat().st_size for part in self.path.glob(".*.lockstep/staging-*/*/part-*"))


class Switch(Namespace):
    address = "10.201.0.1"

    def __init__(self, site: Site) -> None:
        super().__init__(site, "net")
        self.do(
            "ip link set lo up", "ip link add br0 up type bridge", f"ip addr add {self.address}/24 dev br0"
        )


class Machine(Namespace):
    """Its link is slow, so that supersteps do not take all of the computer's cores."""

    def __init__(self, site: Site, switch: Switch, number: int) -> None:
        super().__init__(site, "net")
        self.address = f"10.201.0.{number + 2}"
        switch.do(f"ip link add v{number} up master br0 type veth peer name eth0 netns {self.pid}")
        self.do("ip link set lo up", "ip link set eth0 up", f"ip addr add {self.address}/24 dev eth0")
        self.do("tc qdisc replace dev eth0 root tbf rate 2mbit burst 4kb latency 1s")

    def stop_hearing(self, other: "Machine") -> None:
        self.do(
            "nft add table ip cuts", "nft add chain ip cuts heard { type filter hook input priority 0 ; }"
        )
        self.do(f"nft add rule ip cuts heard ip saddr {other.address} drop")


@pytest.fixture
def disk(site: Site, monkeypatch: pytest.MonkeyPatch) -> Disk:
    mounted = Disk(site)
    mounted.take_commands(monkeypatch)
    return mounted
