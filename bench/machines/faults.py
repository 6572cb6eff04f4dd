"""The faults of each scenario: how a victim deals its own, and how the driver confirms that they hit.

A victim is one worker, or all of a machine's. It knows its part from the start. It follows the job,
signals its workers at the moment, and leaves a note in the store. When the job has ended it brings them back.
Hosts that are named as one machine each deal that machine's fault.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass
from typing import Any

import fleet
import steps
import workers

Json = dict[str, Any]

MIDDLE_SUPERSTEP, LATE_SUPERSTEP = 25, 40
PAUSE_SECONDS = 30
AT_ONCE_SECONDS = 1
LEAN_SUPERSTEP, NOTICE_SECONDS, REPLACEMENT_SECONDS = 35, 30, 120


@dataclass(frozen=True)
class Fault:
    blow: signal.Signals
    state: str
    superstep: int = MIDDLE_SUPERSTEP
    wakes: bool = False
    # Shortest paths take no set number of supersteps, but send about one message along each edge.
    by_messages: bool = False
    # Whether the disk goes too, and an empty machine joins later.
    is_replaced: bool = False

    def coincides_with(self, other: "Fault") -> bool:
        return (self.state, self.superstep) == (other.state, other.superstep)

    def is_near(self, status: Json) -> bool:
        """Machines that join begin a new attempt too, which must not pass for another victim's fault."""
        first = self.superstep - 1 if self.is_replaced else self.superstep // 2
        return status["state"] == "running" and status["superstep"] >= first

    def is_due(self, status: Json) -> bool:
        if status["state"] != self.state:
            return False
        if self.by_messages:
            return status["messages_sent"] >= status["edges"] / 2
        if self.state == "loading":
            return status["loaded_fraction"] >= 0.5
        return status["superstep"] >= self.superstep


def faults_of(options: argparse.Namespace, scenario: str) -> list[Fault]:
    """Victim number n deals the nth fault."""
    kill, freeze = signal.SIGKILL, signal.SIGSTOP
    # A rehearsal has fewer iterations, and its losses come after the same share of them.
    lean_superstep = LEAN_SUPERSTEP * (vars(options).get("iterations") or 50) // 50
    return {
        "lean": [
            Fault(kill, "loading", is_replaced=True),
            Fault(signal.SIGTERM, "running", lean_superstep, is_replaced=True),
            Fault(freeze, "running", lean_superstep, is_replaced=True),
        ],
        "two-early": [Fault(kill, "running", 1)] * 2,
        "main": [Fault(kill, "loading"), Fault(freeze, "running"), Fault(kill, "writing")],
        "pause": [Fault(freeze, "running", wakes=True)],
        "one": [Fault(kill, "running")],
        "early": [Fault(kill, "loading")],
        "frozen": [Fault(freeze, "running")],
        "two": [Fault(kill, "running", LATE_SUPERSTEP)] * 2,
        "ten": [Fault(kill, "running")] * 10,
        "quarter": [Fault(kill, "running", LATE_SUPERSTEP)] * max(len(options.machines) // 4, 1),
        "halfway": [Fault(kill, "running", by_messages=True)],
    }[scenario]


def are_simultaneous(faults: list[Fault]) -> bool:
    return len(faults) > 1 and len(set(faults)) == 1


def note_path(job: str, host: int) -> str:
    return f"notes/faults/{job}/{host}"


@dataclass
class Victim:
    options: argparse.Namespace
    host: int
    workers: list[workers.Worker]

    @property
    def number(self) -> int:
        return self.host // self.options.hosts_each

    def follow_series(self, names: list[str]) -> None:
        for series in self.options.series:
            for name in names:
                step = steps.JOBS[name]
                if step.scenario and self.number < len(faults := faults_of(self.options, step.scenario)):
                    fleet.in_background(self.play, f"{series}-{name}", faults)

    def send(self, blow: signal.Signals) -> None:
        for worker in self.workers:
            worker.send(blow)

    def play(self, job: str, faults: list[Fault]) -> None:
        """Returns when `job` has ended. A fault whose moment passes unseen is left out, not dealt late."""
        options, fault = self.options, faults[self.number]
        names = {worker.name for worker in self.workers}
        if fault.state == "writing":
            seen = self.wait_for_own_writing(job)
        elif status := wait_for_moment(options, job, fault, sum(map(fault.coincides_with, faults)) > 1):
            members = {member["name"] for member in status["workers"]}
            seen = {**moment(status), "was_member": names <= members}
        else:
            return
        self.send(fault.blow)
        note = {"workers": sorted(names), "signal": fault.blow.name, "at": time.time(), **seen}
        if fault.wakes:
            time.sleep(PAUSE_SECONDS)
            self.send(signal.SIGCONT)
            note["woke"] = {
                "at": time.time(),
                **moment(fleet.wait_until(lambda: fleet.status(options, job), 60)),
            }
        gateway, path = fleet.gateway_for(options, self.host), note_path(job, self.host)
        fleet.wait_until(lambda: fleet.s3(gateway, "PUT", path, json.dumps(note))[0] == 200, 60)
        if fault.is_replaced:
            self.be_replaced(note["at"])
            return
        while (fleet.status(options, job) or {}).get("state") not in fleet.ENDED:
            time.sleep(1)
        if not fault.wakes:
            for worker in self.workers:
                worker.stop()
                worker.start()

    def be_replaced(self, hit_at: float) -> None:
        time.sleep(max(hit_at + NOTICE_SECONDS - time.time(), 0))
        self.send(signal.SIGKILL)
        for worker in self.workers:
            worker.lose_machine()
        time.sleep(max(hit_at + REPLACEMENT_SECONDS - time.time(), 0))
        for worker in self.workers:
            worker.start()

    def wait_for_own_writing(self, job: str) -> Json:
        """On a wide cluster a part is written before any status shows it, so this reads an executor's log."""
        first_line = re.compile(rf"StageParts begins job={re.escape(job)} attempt=(\d+)")
        words = [
            "tail",
            "--follow",
            "--lines=0",
            f"--pid={os.getpid()}",
            self.workers[0].log,
        ]
        tail = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
        found = next(filter(None, map(first_line.search, tail.stdout or [])))
        return {"state": "writing", "attempt": int(found[1]), "was_member": True}


def wait_for_moment(options: argparse.Namespace, job: str, fault: Fault, follows_others: bool) -> Json | None:
    nearly_due = None
    while True:
        status = fleet.status(options, job)
        if not status:
            time.sleep(0.5)
            continue
        if status["state"] in fleet.ENDED:
            return None
        if fault.is_due(status):
            return status
        # The first of several victims stops the job before the others have seen their moment.
        if nearly_due and (status["state"] == "recovering" or status["attempt"] > nearly_due["attempt"]):
            return nearly_due
        nearly_due = status if follows_others and fault.is_near(status) else None
        # A wide job's status is large, and a victim that reads it often is evicted as a straggler.
        time.sleep(0.1 if fault.state == "loading" else 0.3)


def moment(status: Json) -> Json:
    return {name: status[name] for name in ["state", "attempt", "superstep", "loaded_fraction", "seconds"]}


def confirm(
    options: argparse.Namespace, scenario: str, report: Json, timeline: list[Json]
) -> tuple[list[Json], list[str]]:
    """Returns each fault's note, and a list of the ways in which the scenario was not played as written."""
    notes, misses, faults = [], [], faults_of(options, scenario)
    survivors = {member["name"] for member in report["workers"]}
    for victim, fault in enumerate(fault for fault in faults for _ in range(options.hosts_each)):
        code, body = fleet.s3(options.gateways[0], "GET", note_path(report["job"], victim))
        if code != 200:
            misses.append(f"victim {victim} dealt no fault")
            continue
        note = json.loads(body)
        notes.append(note)
        after = next((status for status in timeline if status["at"] > note["at"]), timeline[-1])
        # A worker's log counts moves as attempts too, and the status does not.
        before = [status["attempt"] for status in timeline if status["at"] <= note["at"]]
        attempt = before[-1] if note["state"] == "writing" else note["attempt"]
        checks = {
            "was not a member": note["was_member"],
            f"was not hit while {fault.state}": note["state"] == fault.state,
            "was hit after loading": fault.state != "loading" or after["loaded_fraction"] < 1,
            "had finished its part, or was let back in": fault.wakes or survivors.isdisjoint(note["workers"]),
            "cost the job no attempt": report["attempt"] > attempt,
            "woke after the job's end": not fault.wakes or note["woke"]["state"] not in fleet.ENDED,
        }
        misses += [f"victim {victim} {miss}" for miss, has_passed in checks.items() if not has_passed]
    moments = [note["at"] for note in notes]
    if are_simultaneous(faults) and notes and max(moments) - min(moments) > AT_ONCE_SECONDS:
        misses.append(f"the losses were spread over {max(moments) - min(moments):.1f} s")
    return notes, misses
