"""A cluster on loopback, the command, and the files that it reads and writes."""

import json
import os
import shlex
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow.parquet
from client import Client
from processes import Process, Processes
from records import ENDED

Status = dict[str, Any]
Reply = subprocess.CompletedProcess[str]
BINARY, SEED = os.environ["LOCKSTEP"], int(os.environ["AIMED_SEED"])
HTTP_ADDRESS = "127.0.0.1:7080"
TIMEOUT_SECONDS = 240
SLOW_MEGABITS_PER_SECOND, FAST_MEGABITS_PER_SECOND = 20, 10_000


def system(words: str) -> None:
    subprocess.run(shlex.split(words), check=True)


def limit_network(megabits_per_second: int) -> None:
    system(f"tc qdisc replace dev lo root tbf rate {megabits_per_second}mbit burst 64k latency 50ms")


def command(words: str) -> Reply:
    line = [BINARY, *shlex.split(words)]
    reply = subprocess.run(line, capture_output=True, text=True, errors="replace", timeout=TIMEOUT_SECONDS)
    assert reply.returncode in (0, 1, 2) and "panicked" not in reply.stderr, reply
    return reply


def succeed(words: str) -> str:
    """Returns all that the command has printed."""
    reply = command(words)
    assert reply.returncode == 0, reply
    return reply.stdout + reply.stderr


def fail(words: str) -> str:
    """Returns all that the command has printed."""
    reply = command(words)
    assert reply.returncode != 0, reply
    return reply.stdout + reply.stderr


def rows(output: str, column: str = "value") -> dict[Any, Any]:
    assert Path(output, "_SUCCESS").exists()
    table = pyarrow.parquet.read_table(output)
    values = dict(zip(table["id"].to_pylist(), table[column].to_pylist(), strict=True))
    assert len(values) == len(table), "an id has two rows"
    return values


def eventually(look: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (outcome := look()):
        assert time.monotonic() < deadline, "the awaited state did not come"
        time.sleep(0.01)
    return outcome


class Rig(Processes):
    """Each worker counts as a machine. A job's output is the folder with the job's name."""

    def __init__(self, store: str = "store") -> None:
        super().__init__(BINARY, store)
        self.nodes: dict[str, Process] = {}
        self.client, self.job_count = Client(BINARY, store, [HTTP_ADDRESS]), 0

    def add(self, name: str, words: str, binary: str = BINARY, **how: Any) -> None:
        with open(f"{name}.log", "a") as log:
            line = [binary, *words.split(), "--store", self.store]
            self.nodes[name] = self.start(line, stdout=log, stderr=log, **how)

    def add_coordinator(self, options: str = "", **how: Any) -> None:
        self.add("c0", f"coordinator --http {HTTP_ADDRESS} {options}", **how)

    def add_worker(self, name: str, options: str = "--memory 1GiB", **how: Any) -> None:
        Path(name).mkdir(exist_ok=True)
        self.add(name, f"worker --name {name} --machine {name} --scratch {name} --threads 1 {options}", **how)

    def form(self, count: int, options: str = "--memory 1GiB") -> "Rig":
        """In the workers' options, `{n}` stands for each one's number."""
        if "c0" not in self.nodes:
            self.add_coordinator()
        for n in range(count):
            self.add_worker(f"w{n}", options.format(n=n))
        self.await_workers(f"w{n}" for n in range(count))
        self.client.fetch_token()
        return self

    def executors(self, name: str) -> list[int]:
        files = Path(f"/proc/{self.nodes[name].pid}/task").glob("*/children")
        return [int(pid) for file in files for pid in file.read_text().split()]

    def kill(self, name: str) -> None:
        os.killpg(self.nodes[name].pid, signal.SIGKILL)
        self.nodes.pop(name).wait()

    def is_whole(self) -> bool:
        return all(node.poll() is None for node in self.nodes.values())

    def submission(self, words: str, job: str) -> str:
        return f"submit {words} --store {self.store} --job-id {job} --output {job}"

    def next_job(self) -> str:
        self.job_count += 1
        return f"job{self.job_count}"

    def submit(self, words: str) -> str:
        succeed(self.submission(words, job := self.next_job()))
        return job

    def until(self, job: str, holds: Callable[[Status], Any] = lambda _: False) -> Status:
        """Returns the first status that is as wanted, or the last one."""

        def look() -> Status | None:
            status = self.client.http(HTTP_ADDRESS, f"/api/jobs/{job}")[1]
            return status if status and (status["state"] in ENDED or holds(status)) else None

        return eventually(look)

    def finish(self, job: str) -> Status:
        succeed(f"wait {job} --store {self.store} --report {job}.json")
        return json.loads(Path(f"{job}.json").read_text())

    def answer(self, words: str) -> dict[Any, Any]:
        return rows(self.finish(self.submit(words))["job"])

    def outcome(self, words: str) -> dict[Any, Any] | str:
        """Returns the rows, or else the reason why there is no output."""
        reply = command(self.submission(words, job := self.next_job()))
        reply = reply if reply.returncode else command(f"wait {job} --store {self.store}")
        assert self.is_whole() and Path(job, "_SUCCESS").exists() == (reply.returncode == 0), reply
        return reply.stderr if reply.returncode else rows(job)

    def refusal(self, words: str) -> str:
        reason = self.outcome(words)
        assert isinstance(reason, str), f"`{words}` gave an answer"
        return reason

    def finish_through_a_loss(self, words: str, superstep: int = 2) -> Status:
        """Kills a member once the job has come that far. A slow network keeps the job from ending first."""
        limit_network(SLOW_MEGABITS_PER_SECOND)
        self.callback(limit_network, FAST_MEGABITS_PER_SECOND)
        job = self.submit(words)
        before = self.until(job, lambda it: it["workers"] and it["superstep"] >= superstep)
        assert before["state"] not in ENDED, f"the case did not come about: {before['reason']}"
        self.kill(victim := before["workers"][SEED % len(before["workers"])]["name"])
        limit_network(FAST_MEGABITS_PER_SECOND)
        report = self.finish(job)
        assert report["attempt"] > 1, "the case did not come about"
        self.add_worker(victim)
        self.await_workers([victim])
        return report
