"""Faults of a folder that holds the store, the inputs and the outputs. They are called as in faults.py."""

import contextlib
import ctypes
import os
import subprocess
import tempfile
import time

from client import insist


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
        here, exchange = -100, 2
        if ctypes.CDLL(None).renameat2(here, bytes(self.folder), here, bytes(self.loop), exchange):
            raise OSError(f"cannot swap {self.folder} with {self.loop}")

    def resize(self, size):
        return succeeds("mount", "-o", f"remount,size={size}", self.volume)

    def used_bytes(self):
        usage = os.statvfs(self.volume)
        return (usage.f_blocks - usage.f_bfree) * usage.f_frsize


def succeeds(*words):
    return subprocess.run(list(map(str, words)), capture_output=True).returncode == 0 or None


def take_away(dealer, aim, random):
    with dealer.fault("take the folder away", ["store"]):
        dealer.cluster.disk.swap_with_loop()
        dealer.outlast_timeout(random)
        dealer.cluster.disk.swap_with_loop()


def fill(dealer, aim, random):
    disk = dealer.cluster.disk
    with dealer.fault("fill the folder's disk", ["store"]):
        assert insist(lambda: disk.resize(disk.used_bytes()))
        dealer.outlast_timeout(random)
        assert disk.resize("8g")


def hide(dealer, name, what, random, cover=None, below=""):
    cluster = dealer.cluster
    cover, hidden = cover or cluster.disk.dead_ends, cluster.disk.folder / below
    with dealer.fault(what, [name, "store"], is_wide=name in cluster.coordinators):
        mounts = f"/proc/{cluster.machines[name].process.pid}/ns/mnt"
        while os.readlink(mounts) == os.readlink("/proc/self/ns/mnt"):
            time.sleep(0.01)
        assert succeeds("nsenter", f"--mount={mounts}", "mount", "--bind", cover, hidden)
        dealer.outlast_timeout(random, times=2)
        succeeds("nsenter", f"--mount={mounts}", "umount", "--lazy", hidden)


def hide_from_a_worker(dealer, aim, random):
    hide(dealer, aim.members[0], "cut a worker from the folder", random)


def hide_from_the_leader(dealer, aim, random):
    hide(dealer, aim.leader, "cut the leader from the folder", random)


def unmount(dealer, aim, random):
    """The store's mount vanishes on one machine, and leaves an empty, writable folder."""
    whom, name = random.choice([("a worker", aim.members[0]), ("the leader", aim.leader)])
    with tempfile.TemporaryDirectory() as empty:
        hide(dealer, name, f"cut {whom} from the store's mount", random, empty, "store")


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
                    at = random.randrange(os.fstat(file.fileno()).st_size)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]), at)
        victim.kill()
        victim.start()
