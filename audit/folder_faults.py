"""Faults of a folder that holds the store, the inputs and the outputs. They are called as in faults.py."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import tempfile
import time

import faults
from client import insist, now

# A job with this many supersteps left cannot end between a look at it and the death of its leader.
SUPERSTEPS_LEFT = 100


def swap(one, other):
    here, exchange = -100, 2
    if ctypes.CDLL(None).renameat2(here, bytes(one), here, bytes(other), exchange):
        raise OSError(f"cannot swap {one} with {other}")


class Disk:
    """A folder on a file system of its own. To be away, it gives way to links that lead to themselves."""

    def __init__(self, scratch):
        self.volume, self.dead_ends = scratch / "volume", scratch / "dead-ends"
        self.folder, self.loop = self.volume / "disk", self.volume / "loop"
        self.volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "none", self.volume], check=True)
        self.folder.mkdir()
        self.loop.symlink_to(self.folder.name)
        self.dead_ends.mkdir()
        for name in ["store", "inputs", "outputs"]:
            (self.dead_ends / name).symlink_to(name)

    def swap_with_loop(self):
        swap(self.folder, self.loop)


def resize(volume, size):
    return succeeds("mount", "-o", f"remount,size={size}", volume)


def used_bytes(volume):
    usage = os.statvfs(volume)
    return (usage.f_blocks - usage.f_bfree) * usage.f_frsize


def succeeds(*words):
    return subprocess.run(list(map(str, words)), capture_output=True).returncode == 0 or None


def take_away(dealer, aim, random):
    with dealer.fault("take the folder away", ["store"]):
        dealer.cluster.disk.swap_with_loop()
        dealer.outlast_timeout(random)
        dealer.cluster.disk.swap_with_loop()


def fill(dealer, aim, random):
    volume = dealer.cluster.disk.volume
    with dealer.fault("fill the folder's disk", ["store"]):
        assert insist(lambda: resize(volume, used_bytes(volume)))
        dealer.outlast_timeout(random)
        assert resize(volume, "8g")


def mounts_of(machine):
    """Returns the words that run a command among that machine's mounts, once it has its own."""
    mounts = f"/proc/{machine.process.pid}/ns/mnt"
    while os.readlink(mounts) == os.readlink("/proc/self/ns/mnt"):
        time.sleep(0.01)
    return ["nsenter", f"--mount={mounts}"]


def hide(dealer, aim, names, what, random, cover=None, below="", mode="rw"):
    cluster = dealer.cluster
    cover, hidden = cover or cluster.disk.dead_ends, cluster.disk.folder / below
    with dealer.fault(what, [*names, "store"], is_wide=aim.leader in names) as fault:
        machines = [mounts_of(cluster.machines[name]) for name in names]
        for there in machines:
            assert succeeds(*there, "mount", "--bind", "-o", mode, cover, hidden)
        dealer.hold(aim, fault, random, times=2)
        for there in machines:
            succeeds(*there, "umount", "--lazy", hidden)


def hang(dealer, aim, random):
    """One machine's calls to a folder do not return, since nobody serves the FUSE mount that covers it."""
    whom, name = random.choice([("a worker", aim.members[0])] * 2 + [("the leader", aim.leader)])
    hidden = dealer.cluster.disk.folder / random.choice(["store", "inputs", "outputs"])
    what = f"cut {whom} from the {hidden.name} by a mount that hangs"
    with dealer.fault(what, [name, "store"], is_wide=name == aim.leader) as fault:
        there = mounts_of(dealer.cluster.machines[name])
        with open("/dev/fuse", "r+b", buffering=0) as device:
            options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
            mount = [
                "mount",
                "--internal-only",
                "--no-canonicalize",
                "-t",
                "fuse",
                "-o",
                options,
                "hung",
                hidden,
            ]
            subprocess.run([*there, *mount], pass_fds=[device.fileno()], check=True)
            dealer.hold(aim, fault, random, times=2)
        succeeds(*there, "umount", "--lazy", "--no-canonicalize", hidden)


def hide_from_a_machine(dealer, aim, random):
    hide(dealer, aim, dealer.cluster.machine_of(aim.members[0]), "cut a machine from the folder", random)


def hide_from_a_worker(dealer, aim, random):
    hide(dealer, aim, aim.members[:1], "cut a worker from the folder", random)


def hide_from_the_leader(dealer, aim, random):
    hide(dealer, aim, [aim.leader], "cut the leader from the folder", random)


def unmount(dealer, aim, random):
    """The store's mount vanishes on one machine, and leaves an empty, writable folder."""
    whom, name = random.choice([("a worker", aim.members[0]), ("the leader", aim.leader)])
    with tempfile.TemporaryDirectory() as empty:
        hide(dealer, aim, [name], f"cut {whom} from the store's mount", random, empty, "store")


def make_read_only(dealer, aim, random):
    """A kernel does this to one machine's mount after an error."""
    what = "cut a worker from writing to the folder"
    hide(dealer, aim, aim.members[:1], what, random, dealer.cluster.disk.folder, mode="ro")


def unmount_and_lose_all(dealer, aim, random):
    """The job must then resume from the store, so whatever was saved beside it is missed."""
    unmount(dealer, aim, random)
    faults.kill(dealer, "kill all workers", dealer.cluster.workers, random)


def is_far_from_its_end(dealer, aim):
    _, status = dealer.cluster.client.ask_leader(f"/api/jobs/{aim.job}") or (0, None)
    is_open = status and not status["ended_unix_seconds"]
    return is_open and status["superstep"] + SUPERSTEPS_LEFT < (status["last_superstep"] or 0)


def back_up(cluster, backup):
    """The coordinators stand still, so the copy has every file that its log names."""
    coordinators = [cluster.machines[name] for name in cluster.coordinators]
    for machine in coordinators:
        machine.send(signal.SIGSTOP)
    # A file that a worker is still writing may be renamed meanwhile.
    with contextlib.suppress(shutil.Error):
        shutil.copytree(cluster.client.store, backup)
    for machine in coordinators:
        machine.send(signal.SIGCONT)


def restore(dealer, aim, random):
    """The store goes back to a copy that was made earlier in the same job, often before a loss."""
    cluster, backup, copied = dealer.cluster, dealer.cluster.disk.volume / "backup", now() - 1
    back_up(cluster, backup)
    if random.random() < 0.7:
        faults.kill(dealer, "kill a worker", aim.members[:1], random)
    time.sleep(random.uniform(0.5, 3))
    if is_far_from_its_end(dealer, aim):
        with dealer.fault("restore the store", cluster.coordinators, cluster.workers, back_to=copied):
            for name in cluster.coordinators:
                cluster.machines[name].kill()
            swap(cluster.disk.folder / "store", backup)
            faults.restart(dealer, cluster.coordinators, random)
    shutil.rmtree(backup, ignore_errors=True)


def damage(dealer, aim, random):
    """Flips a bit in some or all of a job's saved files, and kills a member so that they are read."""
    victim, share = dealer.cluster.machines[aim.members[0]], random.choice([0.2, 1])
    with dealer.fault(
        "damage saved state, and kill a worker", [victim.name, "store"], is_wide=False, damaged=aim.job
    ):
        saved = dealer.cluster.disk.folder / "store" / "jobs" / aim.job
        for parent, _, names in os.walk(saved / random.choice(["checkpoints", "checkpoints", "graph"])):
            for name in (it for it in names if random.random() < share):
                with contextlib.suppress(OSError, ValueError), open(f"{parent}/{name}", "r+b") as file:
                    faults.flip_a_bit(file, random)
        victim.kill()
        victim.start()
