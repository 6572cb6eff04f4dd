"""A worker that a job has evicted for a broken link, which has healed since."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from rig import BINARY, Rig, Status, eventually, system

NETWORK = "10.201.0"
WORKERS = [f"w{n}" for n in range(8)]
# With more than four members, no segment has a partner copy.
JOB = "checksum --input generated:web?scale=15 --iterations 100000000 --workers 5 --min-workers 2"


def add_machine(rig: Rig, name: str, address: str) -> None:
    """Starts a worker in a network namespace, whose link has the worker's name."""
    holder = rig.start(["unshare", "--net", "sleep", "infinity"]).pid
    eventually(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"))
    system(f"ip link add name {name} type veth peer name eth0 netns {holder}")
    rig.callback(system, f"ip link del {name}")
    system(f"ip link set {name} master hub up")
    for words in f"addr add {address}/24 dev eth0", "link set eth0 up", "link set lo up":
        system(f"nsenter -t {holder} -n ip {words}")
    Path(name).mkdir()
    options = f"--name {name} --machine {name} --scratch {name} --threads 1 --memory 1GiB"
    rig.add(name, f"-t {holder} -n {BINARY} worker {options} --listen {address}:7000", binary="nsenter")


@contextmanager
def cut_from_peers(name: str) -> Iterator[None]:
    """The bridge's own address, which is the leader's, stays in reach."""
    chain = f"type filter hook forward priority 0; iifname {name} drop; oifname {name} drop;"
    system(f"nft 'table bridge fault {{ chain across {{ {chain} }}; }}'")
    try:
        yield
    finally:
        system("nft delete table bridge fault")


def members(status: Status) -> list[str]:
    return [it["name"] for it in status["workers"]]


def await_run_without(rig: Rig, job: str, name: str) -> Status:
    return rig.until(job, lambda it: it["state"] == "running" and name not in members(it))


@pytest.mark.parametrize("was_cut_before", [False, True])
def test_p50_two_machines_are_covered_although_a_third_was_once_cut_off(was_cut_before: bool) -> None:
    with Rig() as rig:
        system("ip link add name hub up type bridge")
        rig.callback(system, "ip link del hub")
        system(f"ip addr add {NETWORK}.1/24 dev hub")
        rig.add_coordinator(f"--listen {NETWORK}.1:7000 --store-bandwidth 1KiB")
        for n, name in enumerate(WORKERS):
            add_machine(rig, name, f"{NETWORK}.{n + 2}")
        rig.await_workers(WORKERS)
        job = rig.form(0).submit(JOB)
        healed = members(rig.until(job, lambda it: it["peer_checkpoint_superstep"]))[-1]
        if was_cut_before:
            with cut_from_peers(healed):
                await_run_without(rig, job, healed)
        time.sleep(20)
        reached = rig.until(job, bool)["superstep"]
        before = rig.until(job, lambda it: (it["peer_checkpoint_superstep"] or 0) > reached)
        assert before["saving"]["survives"]["machines"] == 2
        with cut_from_peers(member := members(before)[0]):
            rig.kill([it for it in WORKERS if it not in [healed, *members(before)]][-1])
            after = await_run_without(rig, job, member)
        assert after["supersteps_redone"] - before["supersteps_redone"] < reached / 2
