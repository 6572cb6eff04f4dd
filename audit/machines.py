"""A cluster whose machines are network namespaces on one bridge. Start it in namespaces of its own."""

import collections
import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path

import processes

SUBNET = "198.51.100"
LISTEN_PORT, HTTP_PORT = 7000, 7080
# A command that follows these words, and all that it starts, ends when its caller does.
IN_OWN_NAMESPACES = ["setpriv", "--pdeathsig", "KILL", "unshare", "--map-root-user", "--net"]
IN_OWN_NAMESPACES += ["--mount-proc", "--pid", "--kill-child"]
NOBODY = "02:00:00:00:01:00"


def enter(machine):
    return [] if machine == "client" else ["nsenter", f"--net=/run/netns/{machine}"]


def ip(commands, machine="client"):
    subprocess.run([*enter(machine), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    """`client` is the caller's own machine. A link is cut by sending its packets to nobody."""

    def __init__(self, names):
        self.numbers = {name: number for number, name in enumerate(["client", *names], 1)}
        self.cuts, self.lock = collections.Counter(), threading.Lock()
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
        ip([f"link add wire address {self.hardware('client')} type bridge"])
        for name in names:
            peer = f"peer name wire address {self.hardware(name)} netns {name}"
            ip([f"netns add {name}", f"link add to-{name} up master wire type veth {peer}"])
        for name in self.numbers:
            setup = ["link set lo up", "link set wire up", f"address add {self.host(name)}/24 dev wire"]
            ip([*setup, *(self.route(name, other) for other in self.numbers if other != name)], name)

    def throttle(self, name, megabits_per_second):
        """What a machine sends. It makes a small job last, and spares the cores."""
        bucket = ["tbf", "rate", f"{megabits_per_second}mbit", "burst", "16k", "latency", "100ms"]
        subprocess.run([*enter(name), "tc", "qdisc", "replace", "dev", "wire", "root", *bucket], check=True)

    def limit(self, name, megabits_per_second):
        """Gives a machine's link this speed in both directions."""
        bucket = ["root", "tbf", "rate", f"{megabits_per_second}mbit", "burst", "256k", "latency", "50ms"]
        self.call(name, "tc", "qdisc", "replace", "dev", "wire", *bucket)
        self.call("client", "tc", "qdisc", "replace", "dev", f"to-{name}", *bucket)

    def host(self, name):
        return f"{SUBNET}.{self.numbers[name]}"

    def hardware(self, name):
        return f"02:00:00:00:00:{self.numbers[name]:02x}"

    def route(self, sender, receiver):
        hardware = NOBODY if self.cuts[sender, receiver] else self.hardware(receiver)
        return f"neighbour replace {self.host(receiver)} lladdr {hardware} dev wire nud permanent"

    def change(self, links, step):
        with self.lock:
            for link in links:
                self.cuts[link] += step
            for sender in {sender for sender, _ in links}:
                ip([self.route(*link) for link in links if link[0] == sender], sender)

    @contextlib.contextmanager
    def cut(self, links):
        """Loses all packets of each (sender, receiver)."""
        self.change(links, 1)
        yield
        self.change(links, -1)

    def call(self, name, *words):
        return subprocess.run([*enter(name), *words], stdout=subprocess.PIPE, text=True, check=True).stdout

    def drop(self, name, condition):
        """Drops such packets as they arrive, so that the sender is not told. Returns the rule's own table."""
        table = f"ip fault{time.monotonic_ns()}"
        chain = f"chain arrivals {{ type filter hook input priority 0; {condition} drop; }}"
        self.call(name, "nft", f"table {table} {{ {chain}; }}")
        return table

    @contextlib.contextmanager
    def lose(self, name, percent, spared_senders):
        spared = ", ".join(map(self.host, spared_senders))
        table = self.drop(name, f"ip saddr != {{ {spared} }} numgen random mod 100 < {percent}")
        yield
        self.call(name, "nft", f"delete table {table}")

    def connections(self, name, peers):
        """Returns each connection to one of the peers, as that peer and the near and far ports."""
        names, found = {self.host(peer): peer for peer in peers}, []
        for line in self.call(name, "ss", "-Htn", "state", "established").splitlines():
            (_, near_port), (host, far_port) = (it.rsplit(":", 1) for it in line.split()[2:4])
            found += [(names[host], (int(near_port), int(far_port)))] if host in names else []
        return found

    def block_connection(self, name, peer, ports):
        """From now on this end receives nothing of that connection."""
        self.drop(name, f"ip saddr {self.host(peer)} tcp dport {ports[0]} tcp sport {ports[1]}")

    def reset_connection(self, name, peer, ports):
        """The kernel aborts this end's socket, and sends a reset to the other."""
        self.call(name, "ss", "-HKtn", "src", f":{ports[0]}", "dst", f"{self.host(peer)}:{ports[1]}")


class Machine:
    """It runs one process, which leads a group and has mounts of its own."""

    def __init__(self, name, words, log):
        self.name, self.log, self.scratch = name, log, None
        self.words = [*enter(name), "unshare", "--mount", *map(str, words)]

    def start(self):
        """A SIGTERM waits until the program unblocks it. Otherwise it could end `nsenter` or the loader."""
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        with open(self.log, "a") as log:
            self.process = processes.spawn(self.words, stdout=log, stderr=log)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def send(self, number, to_group=True):
        with contextlib.suppress(ProcessLookupError):
            (os.killpg if to_group else os.kill)(self.process.pid, number)

    def signal_all(self, number):
        """Its children too, whatever their group."""
        for pid in [self.process.pid, *self.children()]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self):
        self.signal_all(signal.SIGKILL)
        self.process.wait()

    def children(self):
        pids = []
        with contextlib.suppress(OSError):
            for file in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    pids += map(int, file.read_text().split())
        return pids


def start_cluster(
    network: Network,
    binary: str,
    folder: Path,
    coordinator_options: Sequence[object],
    worker_options: Sequence[object],
    kind: type[Machine] = Machine,
) -> dict[str, Machine]:
    """Starts a coordinator on `client` and a worker on each other machine. Returns the joined workers.

    The folder gets the `store`, and must have a folder for the `logs`.
    """
    machines = {}
    for name in network.numbers:
        role = (
            ["coordinator", *coordinator_options]
            if name == "client"
            else ["worker", "--name", name, *worker_options]
        )
        where = ["--store", folder / "store", "--listen", f"{network.host(name)}:{LISTEN_PORT}"]
        machines[name] = kind(name, [binary, *role, *where], folder / "logs" / f"{name}.log")
        machines[name].start()
    del machines["client"]
    processes.Processes(binary, folder / "store").await_workers(machines)
    return machines


def state_of(pid):
    """Returns the kernel's letter for it, such as T if it is stopped, and Z or X if it is dead."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return "X"


def is_alive(pid):
    return state_of(pid) not in "ZX"
