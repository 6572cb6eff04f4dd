"""Each fault takes the dealer, its aim and a source of chance, and undoes what it did before it returns."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

from client import in_background, now
from machines import HTTP_PORT, is_alive

SIGTERM_TIMEOUT_SECONDS = 30
ORPHAN_TIMEOUT_SECONDS = 5


def empty(folder):
    shutil.rmtree(folder)
    folder.mkdir()


def flip_a_bit(file, random):
    """It raises ValueError if the file is empty."""
    at = random.randrange(os.fstat(file.fileno()).st_size)
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]), at)


def damage_kept_files(scratch, random):
    """All get a flipped bit, are cut short, are zeroed, or get the content of another."""
    paths, harm = list(scratch.rglob("*.kept")), random.choice(["flip", "flip", "cut", "zero", "swap"])
    contents = [path.read_bytes() for path in paths]
    for path, own, other in zip(paths, contents, contents[1:] + contents[:1], strict=True):
        if harm == "flip":
            with contextlib.suppress(ValueError), open(path, "r+b") as file:
                flip_a_bit(file, random)
        else:
            path.write_bytes({"cut": own[: len(own) // 2], "zero": bytes(len(own)), "swap": other}[harm])


def restart(dealer, names, random):
    """Each disk comes back as it was, empty, or with damaged files. Returns the names of the emptied."""
    time.sleep(random.uniform(0, 2))
    fates, emptied = random.choice([["kept"], ["emptied"], ["kept", "emptied", "damaged"]]), []
    for machine in (dealer.cluster.machines[name] for name in names):
        fate = random.choice(fates) if machine.scratch else "kept"
        if fate == "emptied":
            empty(machine.scratch)
            emptied.append(machine.name)
        elif fate == "damaged":
            damage_kept_files(machine.scratch, random)
        machine.start()
    return emptied


def kill(dealer, what, names, random, outage_seconds=0):
    with dealer.fault(what, names) as facts:
        machines = [dealer.cluster.machines[name] for name in names]
        for machine in machines:
            machine.signal_all(signal.SIGKILL)
        for machine in machines:
            machine.kill()
        time.sleep(outage_seconds)
        facts["empties_all_disks"] = set(restart(dealer, names, random)) >= set(dealer.cluster.workers)


def see_out(machines, random):
    """Sends SIGTERM, and gives each one's exit code and seconds."""

    def wait(machine):
        with contextlib.suppress(subprocess.TimeoutExpired):
            machine.process.wait(SIGTERM_TIMEOUT_SECONDS)
        exits[machine.name] = [machine.process.poll(), round(now() - began, 2)]
        machine.kill()

    began, exits = now(), {}
    for machine in machines:
        machine.send(signal.SIGTERM, to_group=random.random() < 0.5)
    for thread in [in_background(wait, machine) for machine in machines]:
        thread.join()
    return exits


def terminate(dealer, what, names, random):
    with dealer.fault(what, names) as fault:
        fault["exits"] = see_out([dealer.cluster.machines[name] for name in names], random)
        restart(dealer, names, random)


def freeze(dealer, what, names, random):
    with dealer.fault(what, names):
        for name in names:
            dealer.cluster.machines[name].signal_all(signal.SIGSTOP)
        dealer.outlast_timeout(random)
        for name in names:
            dealer.cluster.machines[name].signal_all(signal.SIGCONT)


def kill_worker_alone(dealer, aim, random):
    with dealer.fault("kill a worker but not its executor", aim.members[:1]) as fault:
        machine = dealer.cluster.machines[aim.members[0]]
        executors, deadline = machine.children(), time.monotonic() + ORPHAN_TIMEOUT_SECONDS
        machine.send(signal.SIGKILL, to_group=False)
        machine.process.wait()
        while any(map(is_alive, executors)) and time.monotonic() < deadline:
            time.sleep(0.05)
        fault["orphans"] = sum(map(is_alive, executors))
        restart(dealer, [machine.name], random)


def give_the_leader_notice(dealer, aim, random):
    """When a standby is ready, and times how long that takes to lead once the leader has gone."""
    cluster = dealer.cluster
    standby = next(name for name in cluster.coordinators if name != aim.leader)

    def health(name, path):
        return cluster.client.http(cluster.address(name, HTTP_PORT), path, "GET", 1)[0]

    with dealer.fault("SIGTERM the leader, with a standby", [aim.leader, standby]) as fault:
        time.sleep(cluster.failure_timeout_seconds)
        is_ready = health(standby, "/healthz") == health(aim.leader, "/healthz/leader") == 200
        fault["exits"] = see_out([cluster.machines[aim.leader]], random)
        gone = now()
        while health(standby, "/healthz/leader") != 200 and now() < gone + SIGTERM_TIMEOUT_SECONDS:
            time.sleep(0.02)
        fault["takeover_seconds"] = round(now() - gone, 2) if is_ready else None
        restart(dealer, [aim.leader], random)


def signal_executor(verb, number):
    def fault(dealer, aim, random):
        def send(number):
            for pid in executors:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

        if executors := dealer.cluster.machines[aim.members[0]].children():
            with dealer.fault(f"{verb} an executor", aim.members[:1]):
                send(number)
                if number == signal.SIGSTOP:
                    dealer.outlast_timeout(random)
                    send(signal.SIGCONT)

    return fault


def starve(dealer, aim, random):
    survivor = aim.members[0]
    kill(
        dealer, "kill all workers but one", [it for it in dealer.cluster.workers if it != survivor], random, 3
    )


def partition(whom, choose):
    """`choose` gives the two sides, and the workers that a job may lose by it."""

    def fault(dealer, aim, random):
        near, far, victims = choose(dealer.cluster, aim)
        out, back = [(a, b) for a in near for b in far], [(b, a) for a in near for b in far]
        way, links = random.choice([("", out + back), (", one way", out), (", one way", back)])
        if not links:
            return
        struck = [it for it in near if it in dealer.cluster.workers]
        held = dealer.fault(f"cut {whom}{way}", near, victims, struck=struck)
        with held as facts, dealer.cluster.network.cut(links):
            dealer.hold(aim, facts, random, times=2 if far == ["store"] else 1)

    return fault


def slow_store(dealer, aim, random):
    with dealer.fault("slow the store", ["store"]):
        for _ in range(8):
            dealer.cluster.machines["store"].send(signal.SIGSTOP)
            time.sleep(random.uniform(0.2, 0.7))
            dealer.cluster.machines["store"].send(signal.SIGCONT)
            time.sleep(0.05)
