"""Faults of single connections, and of the link that a machine's workers share."""

import contextlib
import time

from machines import LISTEN_PORT

SLOW_MEGABITS_PER_SECOND = [1, 2, 4]
LOSS_PERCENTS = [5, 20, 30]
EVEN_LOSS_PERCENT = 2
# Less than the default failure timeout, more than it, and long enough for paused jobs to yield to each other.
OUTAGE_SECONDS = [2, 3, 4, 7, 7, 22]
RETURN_SECONDS = 1


def stall(network, near, far, ports, random):
    """The connection never carries a packet again, in one direction or in both."""
    ends = [(near, far, ports), (far, near, ports[::-1])]
    for end in random.choice([ends, ends, ends[:1], ends[1:]]):
        network.block_connection(*end)


def reset(network, near, far, ports, random):
    network.reset_connection(*random.choice([(near, far, ports), (far, near, ports[::-1])]))


def orphan(network, near, far, ports, random):
    """One end sees the connection close, and the other never hears of it."""
    network.block_connection(near, far, ports)
    network.block_connection(far, near, ports[::-1])
    reset(network, near, far, ports, random)


def break_link(verb, act):
    """No job may lose a worker by this, so the log names its ends as `touched` and not as `workers`."""

    def fault(dealer, aim, random):
        network, (near, *peers) = dealer.cluster.network, aim.members
        if connections := network.connections(near, peers):
            far, ports = random.choice(connections)
            is_inside = far in dealer.cluster.machine_of(near)
            what = f"{verb} a connection {'within a machine' if is_inside else 'between machines'}"
            with dealer.fault(what, [near, far], [], touched=[near, far], ports=ports):
                act(network, near, far, ports, random)
                time.sleep(dealer.cluster.failure_timeout_seconds * random.uniform(0.1, 0.6))

    return fault


def break_control(verb, act):
    """The worker is held until its replacement is made, since one that stalls in its handshake loses it."""

    def fault(dealer, aim, random):
        network, near = dealer.cluster.network, aim.members[0]
        found = [ports for _, ports in network.connections(near, [aim.leader]) if ports[1] == LISTEN_PORT]
        if found:
            ports = random.choice(found)
            with dealer.fault(f"{verb} a connection to the leader", [near], [], touched=[near], ports=ports):
                act(network, near, aim.leader, ports, random)
                time.sleep(dealer.cluster.failure_timeout_seconds * 1.2)

    return fault


def slow_machine(dealer, aim, random):
    cluster, megabits = dealer.cluster, random.choice(SLOW_MEGABITS_PER_SECOND)
    names = cluster.machine_of(aim.members[0])
    with dealer.fault("slow a machine's link", names, megabits=megabits):
        for name in names:
            cluster.network.throttle(name, megabits)
        dealer.outlast_timeout(random, times=2)
        for name in names:
            cluster.network.throttle(name, cluster.megabits_per_second)


def lose_packets(dealer, names, percent, random):
    """Drops a share of what each of these workers receives from outside its machine."""
    cluster = dealer.cluster
    with contextlib.ExitStack() as stack:
        for name in names:
            stack.enter_context(cluster.network.lose(name, percent, cluster.machine_of(name)))
        dealer.outlast_timeout(random, times=2)


def lossy_machine(dealer, aim, random):
    names, percent = dealer.cluster.machine_of(aim.members[0]), random.choice(LOSS_PERCENTS)
    with dealer.fault("lose packets to a machine", names, percent=percent):
        lose_packets(dealer, names, percent, random)


def lossy_network(dealer, aim, random):
    """It holds only the client, so other faults can come on top of it, but not a second of its kind."""
    workers = dealer.cluster.workers
    with dealer.fault(
        f"lose {EVEN_LOSS_PERCENT}% of all packets", ["client"], touched=workers, is_wide=False
    ):
        lose_packets(dealer, workers, EVEN_LOSS_PERCENT, random)


def outage(dealer, aim, random):
    """No packet passes within the cluster. A third of its workers then come back a little late."""
    cluster, names = dealer.cluster, list(dealer.cluster.machines)
    late = set(random.sample(cluster.workers, len(cluster.workers) // 3))
    links = [(a, b) for a in names for b in names if a != b]
    with dealer.fault("cut the whole network", ["client"], cluster.workers, struck=[]) as fault:
        fault["addresses"] = list(map(cluster.network.host, names))
        cluster.network.change(links, 1)
        time.sleep(random.choice(OUTAGE_SECONDS))
        cluster.network.change([it for it in links if not set(it) & late], -1)
        time.sleep(random.uniform(0, RETURN_SECONDS))
        cluster.network.change([it for it in links if set(it) & late], -1)


ACTS = {"stall": stall, "reset": reset, "half-close": orphan}
CONNECTIONS = [aim(verb, act) for aim in [break_link] * 3 + [break_control] for verb, act in ACTS.items()]
BAD_LINKS = [slow_machine, lossy_machine] * 2 + [lossy_network]
