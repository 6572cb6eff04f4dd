"""Faults aimed at copies, moves and the noticing of silence. They are called as in faults.py."""

import contextlib
import os
import signal
import subprocess
import time

import faults
from client import in_background
from disk_faults import keep_scratch_full

MOVE_TIMEOUT_SECONDS = 3
BURNERS_PER_CORE = 4


def job_status(dealer, aim):
    _, view = dealer.look()
    return next((job for job in view["jobs"] if job["job"] == aim.job), {})


def wait_until(dealer, aim, holds, seconds):
    """Returns whether the job's status came to satisfy `holds` in that time."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if holds(job_status(dealer, aim)):
            return True
        time.sleep(0.005)
    return False


def is_moving(status):
    return "partitions are moving" in (status.get("reason") or "")


def members_of(dealer, aim):
    return [it["name"] for it in dealer.look()[1]["workers"] if it["job"] == aim.job]


def strike_during_a_move(dealer, aim, random):
    """Sends SIGTERM to a member. When the move shows, another member, the leader or the leaver is hit."""

    def strike():
        if wait_until(dealer, aim, is_moving, MOVE_TIMEOUT_SECONDS):
            time.sleep(delay)
            others = [it for it in members_of(dealer, aim) if it != leaver]
            if whom == "the leaver":
                with dealer.fault("kill the leaver during a move", [], [leaver]):
                    dealer.cluster.machines[leaver].signal_all(signal.SIGKILL)
            elif names := [aim.leader] if whom == "the leader" else others and [random.choice(others)]:
                act(dealer, f"{verb} {whom} during a move", names, random)

    leaver, delay = aim.members[0], random.choice([0, 0, 0.02, 0.05, 0.1])
    whom = random.choice(["a member", "a member", "the leader", "the leaver"])
    verb, act = random.choice([("kill", faults.kill), ("kill", faults.kill), ("freeze", faults.freeze)])
    with dealer.fault("SIGTERM a worker", [leaver]) as fault:
        striker = in_background(dealer.unless_busy, strike)
        exits = faults.see_out([dealer.cluster.machines[leaver]], random)
        striker.join()
        fault["exits"] = {} if whom == "the leaver" else exits
        faults.restart(dealer, [leaver], random)


def strike_a_joiner(dealer, aim, random):
    """Kills a member and starts it again. If the job then takes a worker in, one of its workers is hit."""
    faults.kill(dealer, "kill a worker", aim.members[:1], random)
    if wait_until(dealer, aim, is_moving, MOVE_TIMEOUT_SECONDS):
        time.sleep(random.choice([0, 0.02, 0.05, 0.1]))
        name = random.choice([aim.members[0], random.choice(aim.members)])
        faults.kill(dealer, "kill a worker during a move", [name], random)


def kill_in_turn(dealer, aim, random):
    """The second loss comes during the recovery from the first, before the lost copies are made again."""
    first = in_background(dealer.unless_busy, faults.kill, dealer, "kill a worker", aim.members[:1], random)
    time.sleep(random.choice([0.02, 0.05, 0.1, 0.3, 0.6]))
    dealer.unless_busy(faults.kill, dealer, "kill a second worker soon after", aim.members[1:2], random)
    first.join()


def kill_amid(background):
    """A member is killed while the `background` fault lasts."""

    def fault(dealer, aim, random):
        other = in_background(dealer.unless_busy, background, dealer, aim, random)
        time.sleep(random.uniform(0.1, 1.5))
        dealer.unless_busy(faults.kill, dealer, "kill a worker amid another fault", aim.members[-1:], random)
        other.join()

    return fault


def fill_scratch(dealer, aim, random):
    """Of every worker. These jobs spill no messages, so none of them may lose a worker by it."""
    with dealer.fault("fill all scratch", ["client"], touched=dealer.cluster.workers, is_wide=False):
        keep_scratch_full(dealer, random)


def saturate(dealer, aim, random):
    """Busy loops compete with the whole cluster for its cores. No job may lose a worker by this."""
    cluster = dealer.cluster
    words = ["taskset", "--cpu-list", cluster.cores, "sh", "-c", "while :; do :; done"]
    with dealer.fault("saturate the cores", ["client"], touched=cluster.workers, is_wide=False):
        count = BURNERS_PER_CORE * len(cluster.cores.split(","))
        burners = [subprocess.Popen(words, start_new_session=True) for _ in range(count)]
        dealer.outlast_timeout(random)
        for burner in burners:
            burner.kill()
            burner.wait()


def slow_worker(dealer, aim, random):
    """Its executor runs for a fifth or a half of the time, in pauses that are far too short for a freeze."""
    machine, pause_seconds = dealer.cluster.machines[aim.members[0]], random.choice([0.005, 0.02])
    with dealer.fault("slow a worker down", [machine.name]):
        deadline = time.monotonic() + random.uniform(4, 8)
        while time.monotonic() < deadline:
            executors = machine.children()
            for number, seconds in [(signal.SIGSTOP, pause_seconds), (signal.SIGCONT, 0.005)]:
                for pid in executors:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, number)
                time.sleep(seconds)
