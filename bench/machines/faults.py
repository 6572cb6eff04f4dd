"""The faults of each scenario: how a victim deals its own, and how the driver confirms that it hit.

A victim knows its part from the start. It follows the job's progress, signals its own worker at the moment,
and leaves a note in the store. When the job has ended it brings the worker back.
"""

import json
import os
import re
import signal
import subprocess
import time
from dataclasses import dataclass

import fleet

MIDDLE_SUPERSTEP = 25
PAUSE_SECONDS = 30
AT_ONCE_SECONDS = 1
VICTIM_LOG = "warn,lockstep=info,lockstep_executor=debug"


@dataclass(frozen=True)
class Fault:
    blow: signal.Signals
    state: str
    wakes: bool = False
    # Shortest paths take no set number of supersteps, but send about one message along each edge.
    by_messages: bool = False

    def is_due(self, status):
        if status["state"] != self.state:
            return False
        if self.by_messages:
            return status["messages_sent"] >= status["edges"] / 2
        return status["loaded_fraction"] >= 0.5 if self.state == "loading" else status["superstep"] >= MIDDLE_SUPERSTEP


# Victim number n deals the nth fault.
SCENARIOS = {
    "main": [Fault(signal.SIGKILL, "loading"), Fault(signal.SIGSTOP, "running"), Fault(signal.SIGKILL, "writing")],
    "pause": [Fault(signal.SIGSTOP, "running", wakes=True)],
    "ten": [Fault(signal.SIGKILL, "running")] * 10,
    "halfway": [Fault(signal.SIGKILL, "running", by_messages=True)],
}


def note_path(job, victim):
    return f"notes/faults/{job}/{victim}"


def play_victim(options, worker, gateway, job, scenario):
    """Returns when `job` has ended. A fault whose moment passes unseen is left out, not dealt late."""
    faults = SCENARIOS[scenario]
    fault, are_simultaneous = faults[options.victim], len(faults) > 1 and len(set(faults)) == 1
    if fault.state == "writing":
        seen = wait_for_own_writing(worker.log, job)
    else:
        status = wait_for_moment(options, job, fault, are_simultaneous)
        if not status:
            return
        seen = {**moment(status), "was_member": any(member["name"] == options.name for member in status["workers"])}
    worker.send(fault.blow)
    note = {"worker": options.name, "signal": fault.blow.name, "at": time.time(), **seen}
    if fault.wakes:
        time.sleep(PAUSE_SECONDS)
        worker.send(signal.SIGCONT)
        note["woke"] = {"at": time.time(), **moment(fleet.wait_until(lambda: fleet.status(options, job), 60))}
    fleet.wait_until(lambda: fleet.s3(gateway, "PUT", note_path(job, options.victim), json.dumps(note))[0] == 200, 60)
    while (fleet.status(options, job) or {}).get("state") not in fleet.ENDED:
        time.sleep(1)
    if not fault.wakes:
        worker.stop()
        worker.start()


def wait_for_own_writing(log, job):
    """On a wide cluster a part is written before any status shows it, so this goes by the executor's log."""
    first_line = re.compile(rf"StageParts begins job={re.escape(job)} attempt=(\d+)")
    words = ["tail", "--follow", "--lines=0", f"--pid={os.getpid()}", log]
    tail = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
    found = next(filter(None, map(first_line.search, tail.stdout)))
    return {"state": "writing", "attempt": int(found[1]), "was_member": True}


def wait_for_moment(options, job, fault, follows_others):
    last_running = None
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
        if follows_others and last_running and last_running["superstep"] >= MIDDLE_SUPERSTEP // 2:
            if status["state"] == "recovering" or status["attempt"] > last_running["attempt"]:
                return last_running
        last_running = status if status["state"] == "running" else None
        # A wide job's status is large, and a victim that reads it often is evicted as a straggler.
        time.sleep(0.1 if fault.state == "loading" else 0.3)


def moment(status):
    return {name: status[name] for name in ["state", "attempt", "superstep", "loaded_fraction", "seconds"]}


def confirm(gateway, scenario, report, timeline):
    """Returns each fault's note, and a list of the ways in which the scenario was not played as written."""
    notes, misses = [], []
    survivors = {member["name"] for member in report["workers"]}
    for victim, fault in enumerate(SCENARIOS[scenario]):
        code, body = fleet.s3(gateway, "GET", note_path(report["job"], victim))
        if code != 200:
            misses.append(f"victim {victim} dealt no fault")
            continue
        note = json.loads(body)
        notes.append(note)
        after = next((status for status in timeline if status["at"] > note["at"]), timeline[-1])
        checks = {
            "was not a member": note["was_member"],
            f"was not hit while {fault.state}": note["state"] == fault.state,
            "was hit after loading": fault.state != "loading" or after["loaded_fraction"] < 1,
            "had finished its part, or was let back in": fault.wakes or note["worker"] not in survivors,
            "cost the job no attempt": report["attempt"] > note["attempt"],
            "woke after the job's end": not fault.wakes or note["woke"]["state"] not in fleet.ENDED,
        }
        misses += [f"victim {victim} {miss}" for miss, has_passed in checks.items() if not has_passed]
    moments = [note["at"] for note in notes]
    if scenario == "ten" and notes and max(moments) - min(moments) > AT_ONCE_SECONDS:
        misses.append(f"the losses were spread over {max(moments) - min(moments):.1f} s")
    return notes, misses
