"""Compiled programs whose values and messages are lists, when a worker is lost and when memory is short."""

import itertools
import re
from typing import NamedTuple

import pytest
from sites import site as site
from support import wait_until

import lockstep
from lockstep import JobError, Vertex, VertexId, program

RING = 600


class Parcel(NamedTuple):
    hops: int
    ids: list[VertexId]


@program
def pass_value(v: Vertex[list[VertexId], list[VertexId]], messages, steps: int):
    if v.superstep == 0:
        v.value = [v.id for _ in range(v.id % 5)]
    for ids in messages:
        v.value = ids
    if v.superstep < steps:
        v.send_to_neighbours(v.value)
    v.vote_to_halt()


@program
def pass_parcel(v: Vertex[list[VertexId], Parcel], messages, steps: int):
    if v.superstep == 0:
        v.send((v.id + 1) % RING, Parcel(1, [v.id for _ in range(v.id % 5)]))
    for hops, ids in messages:
        v.value = ids
        if hops < steps:
            v.send((v.id + 1) % RING, Parcel(hops + 1, ids))
    v.vote_to_halt()


@pytest.mark.parametrize("passing", [pass_value, pass_parcel], ids=lambda it: it.name)
def test_lists_go_round_a_ring_although_a_worker_is_lost(passing, site):
    """The job is made longer until the loss comes after a checkpoint and before the end."""
    site.lead()
    site.work("stays")
    edges = [(nth, (nth + 1) % RING) for nth in range(RING)]
    with lockstep.connect("store") as cluster:
        for steps in (301 * 4**nth for nth in itertools.count()):
            victim = site.work(f"leaves-{steps}")
            job = cluster.submit(passing, edges, steps=steps, workers=2, checkpoint_every=50)
            wait_until(lambda job=job: (it := job.status())["checkpoint_superstep"] or it["state"] == "done")
            victim.kill()
            result = job.wait()
            assert result.to_dict() == {(it + steps) % RING: [it] * (it % 5) for it in range(RING)}
            if result.report["attempt"] > 1:
                break


def test_lists_that_outgrow_the_memory_get_advice_that_works():
    """The values come to 160 MB."""

    @program
    def hoard(v: Vertex[list[int], int], messages):
        for nth in range(250):
            v.value.append(nth)
        if v.superstep == 3:
            v.vote_to_halt()

    mebibytes = 128
    for _ in range(3):
        try:
            client = lockstep.local(threads=1, memory=f"{mebibytes}MiB")
            result = client.run(hoard, "generated:chain?length=20000", workers=1)
            break
        except JobError as refusal:
            assert refusal.report["workers"][0]["peak_memory_bytes"] <= mebibytes << 20
            mebibytes = int(re.search(r"--memory (\d+)MiB", str(refusal))[1])
    assert mebibytes > 128
    assert result.report["workers"][0]["peak_memory_bytes"] <= mebibytes << 20
    assert len(result.to_arrow()["value"].combine_chunks().flatten()) == 1000 * len(result)
