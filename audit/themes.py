"""Which faults, and at whom, each kind of round draws from."""

import dataclasses
import signal

import disk_faults
import folder_faults
import recovery_faults
from faults import (
    freeze,
    give_the_leader_notice,
    kill,
    kill_worker_alone,
    partition,
    signal_executor,
    slow_store,
    starve,
    terminate,
)
from network_faults import BAD_LINKS, CONNECTIONS, outage


def to(verb, act, whom, choose):
    def fault(dealer, aim, random):
        act(dealer, f"{verb} {whom}", choose(dealer.cluster, aim), random)

    return fault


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
BUCKET = [
    to("freeze", freeze, "the store", lambda *_: ["store"]),
    slow_store,
    partition("a worker from the store", lambda _, aim: (aim.members[:1], ["store"], None)),
    partition("the leader from the store", lambda _, aim: ([aim.leader], ["store"], None)),
]
FOLDER = [folder_faults.take_away, folder_faults.fill]
FOLDER += [folder_faults.hide_from_a_worker, folder_faults.hide_from_the_leader, folder_faults.unmount]
MACHINE = {"a machine": lambda cluster, aim: cluster.machine_of(aim.members[0])}


def cut_a_machine(whom, others, victims):
    def choose(cluster, aim):
        names = cluster.machine_of(aim.members[0])
        return names, others(cluster, names), victims(cluster)

    return partition(f"a machine from {whom}", choose)


WHOLE_MACHINES = [
    *each(ACTS, MACHINE),
    cut_a_machine("all", all_but, lambda _: None),
    cut_a_machine("its peers", workers_but, lambda cluster: cluster.workers),
]


HALF = partition(
    "the leader from half of the workers", lambda c, aim: ([aim.leader], c.workers[::2], c.workers)
)
BAD_MOUNTS = FOLDER[2:] + 2 * [folder_faults.make_read_only, folder_faults.hide_from_a_machine]
BAD_MOUNTS += 4 * [folder_faults.hang]


WHOLE_DISKS = 2 * [disk_faults.lose("two machines", disk_faults.two_machines)]
WHOLE_DISKS += [disk_faults.restart_everything, disk_faults.restart_with_bad_disks]
WHOLE_DISKS += [disk_faults.give_all_workers_notice]


def lasting(fault):
    return lambda dealer, aim, random: fault(dealer, dataclasses.replace(aim, is_lasting=True), random)


def recovery_decks(has_bucket):
    one, some = (
        {"a worker": WORKERS["a worker"]},
        WORKERS | {"all workers": lambda cluster, _: cluster.workers},
    )
    away = BUCKET[:3] if has_bucket else FOLDER[:3]
    losses = 3 * each(["kill", "freeze"], one) + each(["kill"], some) + 2 * [recovery_faults.kill_in_turn]
    losses += 2 * [recovery_faults.kill_amid(recovery_faults.fill_scratch)]
    moves = 2 * each(["SIGTERM"], one) + each(["SIGTERM"], {"two workers": WORKERS["two workers"]})
    moves += 4 * [recovery_faults.strike_during_a_move] + 2 * [recovery_faults.strike_a_joiner]
    return {
        "copies": losses + EXECUTORS + [recovery_faults.kill_amid(it) for it in away],
        "moves": moves + [recovery_faults.slow_worker, *each(["freeze"], one)],
        "returns": moves
        + 4 * [recovery_faults.strike_a_joiner]
        + losses[:8]
        + 2 * [recovery_faults.slow_worker],
        "racks": 3 * each(ACTS, MACHINE) + WHOLE_MACHINES[-2:] + each(["kill"], some) + moves[-4:],
        "cramped": losses + moves[:4],
        "roads": losses + moves,
        "disks": WHOLE_DISKS,
        "zones": WHOLE_DISKS[2:] + 4 * [disk_faults.lose("a zone", disk_faults.a_zone)],
        "fleet": [
            disk_faults.lose("a quarter of the machines", disk_faults.a_quarter),
            disk_faults.reclaim_most,
        ],
        "shapes": losses[:9] + moves[:3] + each(["kill"], MACHINE | LEADER),
        "paged": WHOLE_DISKS + 2 * each(["kill", "SIGTERM"], one) + 4 * [disk_faults.damage_pages],
        "scratch": WHOLE_DISKS[1:4]
        + each(["kill", "SIGTERM"], one)
        + 3 * [disk_faults.damage_pages, disk_faults.spoil_reads]
        + [
            disk_faults.fill_scratch_under_pages,
            recovery_faults.kill_amid(disk_faults.fill_scratch_under_pages),
        ],
        "phases": 4 * each(["kill"], one | MACHINE)
        + each(ACTS, one)
        + each(["kill"], LEADER)
        + EXECUTORS[1:2]
        + 3 * [recovery_faults.kill_in_turn],
        "upgrade": each(["kill", "SIGTERM"], one | LEADER),
        "priorities": each(ACTS, one) + each(["kill"], WORKERS | LEADER),
        "saturated": [recovery_faults.saturate],
        "partitions": list(map(lasting, [*PARTITIONS, HALF, *BUCKET[2:] * has_bucket])),
        "mounts": [*map(lasting, BAD_MOUNTS), *2 * [folder_faults.unmount_and_lose_all]],
        "restores": [folder_faults.restore],
        "outages": 3 * [outage] + [recovery_faults.kill_amid(outage)],
        "backlog": 3 * each(["kill"], one) + each(["SIGTERM"], one) + each(["kill"], LEADER),
        "tight": 3 * each(["kill"], one) + each(["SIGTERM"], one) + [recovery_faults.kill_in_turn],
    }


def decks(has_bucket):
    """The faults of each kind of round. One with few victims shows best whether anyone else suffers."""
    kinds = {
        "workers": each(ACTS, WORKERS) + EXECUTORS + [starve] + [folder_faults.damage] * 3 * (not has_bucket)
    }
    kinds["leaders"] = [*each(ACTS, LEADER), give_the_leader_notice]
    kinds["sigterm"] = each(["SIGTERM"], WORKERS | LEADER | CROWDS)
    kinds["network"], kinds["store"] = PARTITIONS, BUCKET if has_bucket else FOLDER
    mixed = [fault for faults in kinds.values() for fault in faults] + 2 * each(ACTS, CROWDS)
    kinds["connections"] = kinds["bulk"] = CONNECTIONS
    kinds["uploads"] = each(ACTS, WORKERS | LEADER | CROWDS)
    kinds["links"] = BAD_LINKS
    kinds["machines"] = CONNECTIONS * 2 + BAD_LINKS * 2 + WHOLE_MACHINES * 3 + PARTITIONS + kinds["workers"]
    kinds["machines"] += kinds["leaders"]
    kinds |= recovery_decks(has_bucket)
    return kinds | {"mixed": mixed, "commit": each(["kill", "freeze"], LEADER | CROWDS) + each(ACTS, LEADER)}
