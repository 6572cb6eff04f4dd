"""Clusters that a test starts, stops and looks after by their commands, in its own folder."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from support import wait_until

Process = subprocess.Popen[bytes]
CHAIN = "generated:chain?length=1000"
SHORT = f"pagerank --input {CHAIN} --iterations 3"
ENDLESS = f"pagerank --input {CHAIN} --iterations 1000000000 --checkpoint-every 200"


def attempt(line: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(line.split(), capture_output=True, text=True, timeout=120)


def do(line: str) -> str:
    reply = attempt(line)
    assert reply.returncode == 0, reply
    return reply.stdout


def status(job: str = "", store: str = "store") -> Any:
    return json.loads(do(f"lockstep status {job} --json --store {store}"))


def submit(words: str) -> None:
    do(f"lockstep submit {words} --output disk/ranks --job-id ranks --store store")


def stored_superstep() -> int:
    return status("ranks")["checkpoint_superstep"] or 0


def await_next_checkpoint() -> None:
    before = stored_superstep()
    wait_until(lambda: stored_superstep() > before)


def await_hold() -> None:
    wait_until(lambda: "lockstep resume ranks" in (status("ranks")["reason"] or ""))


def resume_held_job() -> None:
    await_hold()
    do("lockstep resume ranks --store store")


class Site(ExitStack):
    """The processes of one test. They write to one log."""

    def start(self, words: str, wrapper: str = "") -> Process:
        line = f"setpriv --pdeathsig KILL {wrapper} lockstep {words}".split()
        with open("processes.log", "a") as log:
            process = self.enter_context(subprocess.Popen(line, stderr=log))
        self.callback(process.kill)
        return process

    def lead(self, store: str = "store", options: str = "") -> Process:
        leader = self.start(f"coordinator --store {store} {options}")
        status(store=store)
        return leader

    def work(self, name: str = "a", store: str = "store", options: str = "") -> Process:
        worker = self.start(f"worker --store {store} --name {name} --machine {name} --threads 1 {options}")
        wait_until(lambda: name in [it["name"] for it in status(store=store)["workers"]])
        return worker

    def restore(self, leader: Process) -> None:
        stop(leader)
        os.rename("store", "lost")
        os.rename("backup", "store")
        self.lead()


def stop(process: Process) -> None:
    process.terminate()
    process.wait()


def resumed_superstep(store: str = "store") -> int:
    """Waits until the job runs again, and returns the superstep at which its last attempt began."""
    wait_until(lambda: (it := status("ranks", store))["attempt"] > 1 and it["state"] == "running")
    lines = Path("processes.log").read_text().splitlines()
    last = [line for line in lines if "event=attempt" in line][-1]
    return int(last.partition(" superstep=")[2].split()[0])


@pytest.fixture
def site(temporary: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    monkeypatch.setenv("XDG_STATE_HOME", str(temporary))
    monkeypatch.delenv("LOCKSTEP_LOG", raising=False)
    with Site() as processes:
        yield processes


def back_up() -> None:
    do("lockstep store backup backup --store store")
