"""Faults of the workers' own disks, which hold checkpoints and pages. They are called as in faults.py.

A fault that `is_covered` must not take the checkpoint that the status shows on the peers.
"""

import contextlib
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path
from random import Random

import faults
from client import insist
from cluster import Cluster
from dealer import Aim, Dealer
from folder_faults import resize, used_bytes


def kill_together(cluster, names):
    """All are stopped first, so that none reacts to the death of another."""
    for name in names:
        cluster.machines[name].signal_all(signal.SIGSTOP)
    for name in names:
        cluster.machines[name].kill()


def start(cluster, names, random):
    time.sleep(random.uniform(0, 2))
    for name in random.sample(names, len(names)):
        cluster.machines[name].start()


def two_machines(cluster, aim, random):
    first = cluster.machine_of(aim.members[0])
    return first + cluster.machine_of(random.choice([it for it in cluster.workers if it not in first]))


def a_zone(cluster, aim, random):
    return [it for it in cluster.workers if cluster.zones[it] == cluster.zones[aim.members[0]]]


def a_quarter(cluster: Cluster, aim: Aim, random: Random) -> list[str]:
    """Each machine must have one worker."""
    return random.sample(cluster.workers, len(cluster.workers) // 4)


def lose(whom, choose):
    def fault(dealer, aim, random):
        cluster = dealer.cluster
        names = choose(cluster, aim, random)
        with dealer.fault(f"kill {whom}, disks included", names, is_covered=True):
            kill_together(cluster, names)
            for name in names:
                faults.empty(cluster.machines[name].scratch)
            start(cluster, names, random)

    return fault


def restart_everything(dealer, aim, random):
    cluster = dealer.cluster
    names = cluster.coordinators + cluster.workers
    with dealer.fault("kill everything, and keep the disks", names, is_covered=True):
        kill_together(cluster, names)
        start(cluster, names, random)


def restart_with_bad_disks(dealer, aim, random):
    """The disks of two machines come back old, damaged or empty."""
    cluster = dealer.cluster
    names = cluster.coordinators + cluster.workers
    disks = [cluster.machines[name].scratch for name in two_machines(cluster, aim, random)]
    with tempfile.TemporaryDirectory() as earlier:
        for disk in disks:
            # A running worker may delete a file while it is being copied.
            with contextlib.suppress(shutil.Error):
                shutil.copytree(disk, Path(earlier, disk.parent.name))
        time.sleep(random.uniform(0.5, 2))
        with dealer.fault("kill everything, and spoil two machines' disks", names, is_covered=True):
            kill_together(cluster, names)
            for disk in disks:
                fate = random.choice(["old", "damaged", "empty"])
                if fate == "damaged":
                    faults.damage_kept_files(disk, random)
                else:
                    faults.empty(disk)
                if fate == "old":
                    shutil.copytree(Path(earlier, disk.parent.name), disk, dirs_exist_ok=True)
            start(cluster, names, random)


def give_all_workers_notice(dealer, aim, random):
    cluster = dealer.cluster
    with dealer.fault("SIGTERM all workers, and keep the disks", cluster.workers, is_covered=True) as fault:
        fault["exits"] = faults.see_out([cluster.machines[name] for name in cluster.workers], random)
        start(cluster, cluster.workers, random)


def reclaim_most(dealer: Dealer, aim: Aim, random: Random) -> None:
    """All but one, two or three workers get notice, and come back without their disks."""
    cluster = dealer.cluster
    names = random.sample(cluster.workers, len(cluster.workers) - random.randint(1, 3))
    with dealer.fault("SIGTERM most workers, disks included", names, is_covered=True) as fault:
        fault["exits"] = faults.see_out([cluster.machines[name] for name in names], random)
        for name in names:
            faults.empty(cluster.machines[name].scratch)
        start(cluster, names, random)


def damage_pages(dealer, aim, random):
    """An executor's files on scratch have no names, so they are reached through its descriptors."""
    machine = dealer.cluster.machines[aim.members[0]]
    with dealer.fault("damage a worker's pages", [machine.name]):
        for link in [it for pid in machine.children() for it in Path(f"/proc/{pid}/fd").glob("*")]:
            with contextlib.suppress(OSError, ValueError):
                if link.readlink().is_relative_to(machine.scratch):
                    with open(link, "r+b") as file:
                        for _ in range(1 + os.fstat(file.fileno()).st_size // 2**20):
                            faults.flip_a_bit(file, random)
        dealer.outlast_timeout(random, times=0.3)


def spoil_reads(dealer: Dealer, aim: Aim, random: Random) -> None:
    """One worker's reads from scratch are slow, hang or fail."""
    machine, how = dealer.cluster.machines[aim.members[0]], random.choice(["slow", "slow", "hung", "broken"])
    with dealer.fault(f"make a worker's scratch {how}", [machine.name]):
        switch = machine.scratch.with_suffix(f".{how}")
        switch.touch()
        dealer.outlast_timeout(random, times=random.choice([0.3, 1]))
        switch.unlink()


def fill_scratch_under_pages(dealer: Dealer, aim: Aim, random: Random) -> None:
    """A job that keeps its graph or its messages on scratch may lose any of its workers by this."""
    with dealer.fault("fill all scratch", ["client"], dealer.cluster.workers, is_wide=False):
        keep_scratch_full(dealer, random)


def keep_scratch_full(dealer: Dealer, random: Random) -> None:
    volume = dealer.cluster.scratch_volume
    assert insist(lambda: resize(volume, used_bytes(volume)))
    dealer.outlast_timeout(random, times=0.6)
    assert resize(volume, "8g")
