"""Each fault takes the dealer, its aim and a source of chance, and undoes what it did before it returns."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import time

from client import in_background, now
from machines import is_alive

SIGTERM_PATIENCE_SECONDS = 30
ORPHAN_PATIENCE_SECONDS = 5


def outlast_timeout(dealer, random):
    time.sleep(dealer.cluster.failure_timeout_seconds * random.uniform(1.2, 2.5))


def restart(dealer, names, random):
    time.sleep(random.uniform(0, 2))
    for machine in (dealer.cluster.machines[name] for name in names):
        if machine.scratch and random.random() < 0.5:
            shutil.rmtree(machine.scratch)
            machine.scratch.mkdir()
        machine.start()


def kill(dealer, what, names, random, outage_seconds=0):
    with dealer.fault(what, names):
        machines = [dealer.cluster.machines[name] for name in names]
        for machine in machines:
            machine.signal_all(signal.SIGKILL)
        for machine in machines:
            machine.kill()
        time.sleep(outage_seconds)
        restart(dealer, names, random)


def terminate(dealer, what, names, random):
    def see_out(machine):
        with contextlib.suppress(subprocess.TimeoutExpired):
            machine.process.wait(SIGTERM_PATIENCE_SECONDS)
        fault["exits"][machine.name] = [machine.process.poll(), round(now() - began, 2)]
        machine.kill()

    with dealer.fault(what, names, exits={}) as fault:
        began, machines = now(), [dealer.cluster.machines[name] for name in names]
        fault["ages"] = {it.name: round(began - it.started_at, 2) for it in machines}
        for machine in machines:
            machine.send(signal.SIGTERM, to_group=random.random() < 0.5)
        for thread in [in_background(see_out, machine) for machine in machines]:
            thread.join()
        restart(dealer, names, random)


def freeze(dealer, what, names, random):
    with dealer.fault(what, names):
        for name in names:
            dealer.cluster.machines[name].signal_all(signal.SIGSTOP)
        outlast_timeout(dealer, random)
        for name in names:
            dealer.cluster.machines[name].signal_all(signal.SIGCONT)


def to(verb, act, whom, choose):
    def fault(dealer, aim, random):
        act(dealer, f"{verb} {whom}", choose(dealer.cluster, aim), random)

    return fault


def kill_worker_alone(dealer, aim, random):
    with dealer.fault("kill a worker but not its executor", aim.members[:1]) as fault:
        machine = dealer.cluster.machines[aim.members[0]]
        executors, deadline = machine.children(), time.monotonic() + ORPHAN_PATIENCE_SECONDS
        machine.send(signal.SIGKILL, to_group=False)
        machine.process.wait()
        while any(map(is_alive, executors)) and time.monotonic() < deadline:
            time.sleep(0.05)
        fault["orphans"] = sum(map(is_alive, executors))
        restart(dealer, [machine.name], random)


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
                    outlast_timeout(dealer, random)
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
        with dealer.fault(f"cut {whom}{way}", near, victims), dealer.cluster.network.cut(links):
            outlast_timeout(dealer, random)
            if far == ["store"]:
                outlast_timeout(dealer, random)

    return fault


def stop_store(dealer, aim, random):
    """A folder changes places with a link that leads to itself, so that every use of it is an error."""

    def swap():
        here, exchange, disk = -100, 2, dealer.cluster.disk
        if ctypes.CDLL(None).renameat2(here, bytes(disk), here, bytes(disk.with_name("loop")), exchange):
            raise OSError(f"cannot swap {disk} with its loop")

    if "store" in dealer.cluster.machines:
        return freeze(dealer, "freeze the store", ["store"], random)
    with dealer.fault("take the store's folder away", ["store"]):
        swap()
        outlast_timeout(dealer, random)
        swap()


def slow_store(dealer, aim, random):
    with dealer.fault("slow the store", ["store"]):
        for _ in range(8):
            dealer.cluster.machines["store"].send(signal.SIGSTOP)
            time.sleep(random.uniform(0.2, 0.7))
            dealer.cluster.machines["store"].send(signal.SIGCONT)
            time.sleep(0.05)


def all_but(cluster, names):
    return [name for name in cluster.machines if name not in names]


def workers_but(cluster, names):
    return [name for name in cluster.workers if name not in names]


WORKERS = {"a worker": lambda _, aim: aim.members[:1], "all of a job's workers": lambda _, aim: aim.members}
WORKERS["two workers"] = lambda _, aim: aim.members[:2]
LEADER = {"the leader": lambda _, aim: [aim.leader]}
CROWDS = {"both coordinators": lambda cluster, _: cluster.coordinators}
CROWDS["everything"] = lambda cluster, _: cluster.coordinators + cluster.workers
CROWDS["the leader and a worker"] = lambda _, aim: [aim.leader, aim.members[0]]
ACTS = {"kill": kill, "SIGTERM": terminate, "freeze": freeze}


def each(verbs, targets):
    return [to(verb, ACTS[verb], whom, choose) for verb in verbs for whom, choose in targets.items()]


EXECUTORS = [
    kill_worker_alone,
    signal_executor("kill", signal.SIGKILL),
    signal_executor("freeze", signal.SIGSTOP),
]
EXECUTORS += [signal_executor("SIGTERM", signal.SIGTERM)]
PARTITIONS = [
    partition("a worker from all", lambda c, aim: (aim.members[:1], all_but(c, aim.members[:1]), None)),
    partition(
        "a worker from its peers",
        lambda c, aim: (aim.members[:1], workers_but(c, aim.members[:1]), aim.members),
    ),
    partition("one link", lambda _, aim: (aim.members[:1], aim.members[1:2], aim.members[:2])),
    partition("a worker from the coordinators", lambda c, aim: (aim.members[:1], c.coordinators, None)),
    partition("the leader from all", lambda c, aim: ([aim.leader], all_but(c, [aim.leader]), c.workers)),
]
BUCKET_ONLY = [
    slow_store,
    partition("a worker from the store", lambda _, aim: (aim.members[:1], ["store"], None)),
    partition("the leader from the store", lambda _, aim: ([aim.leader], ["store"], None)),
]


def themes(has_bucket):
    """The faults of each kind of round. One with few victims shows best whether anyone else suffers."""
    kinds = {"workers": each(ACTS, WORKERS) + EXECUTORS + [starve], "leaders": each(ACTS, LEADER)}
    kinds["sigterm"] = each(["SIGTERM"], WORKERS | LEADER | CROWDS)
    kinds["network"], kinds["store"] = PARTITIONS, [stop_store] + BUCKET_ONLY * has_bucket
    return kinds | {
        "mixed": [fault for faults in kinds.values() for fault in faults] + 2 * each(ACTS, CROWDS)
    }
