"""Open bugs in what a lost worker or a full disk costs. Each has a page in journal/bugs."""

import os
import re
import time
from typing import Any

import numpy
import pytest
from cases import (
    add_workers,
    hold_before,
    is_running,
    kill,
    log,
    output_bytes,
    promise_state,
    reach,
    start_cluster,
    submit,
    watch,
    write_table,
)
from namespaces import Disk, Machine, Switch
from namespaces import disk as disk
from open_bugs import BrokenPromise, fails_on_request
from sites import Site, do, status
from sites import site as site
from support import wait_until


def finish_after_a_loss(site: Site, names: str, words: str, monkeypatch: pytest.MonkeyPatch) -> Any:
    """The last worker is lost before superstep 20. Returns the status of the job when it is done."""
    hold = hold_before(20, monkeypatch)
    workers = start_cluster(site, names)
    submit(f"{words} --checkpoint-every 10000 --workers {len(names)}")
    reach(lambda it: (it["superstep"] or 0) >= 19)
    kill(workers[names[-1]])
    reach(lambda it: it["attempt"] == 2)
    hold.unlink()
    return reach(lambda it: it["state"] == "done")


@fails_on_request("searches-from-each-source-are-never-replayed")
def test_a_search_from_each_source_is_replayed(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    do("lockstep generate road --side 200 --output roads")
    seen = finish_after_a_loss(
        site, "abcd", "sssp --input roads --strict --source 0,1 --each-source", monkeypatch
    )
    assert seen["supersteps_redone"]
    if not seen["supersteps_replayed"]:
        raise BrokenPromise(f"none of {seen['supersteps_redone']} supersteps was replayed")


@fails_on_request("one-hub-makes-any-loss-pause-the-job")
def test_a_job_with_a_hub_goes_on_without_its_lightest_worker(site: Site) -> None:
    targets, weights = numpy.arange(4_000_000) + 1, numpy.random.default_rng(1).random(4_000_000) + 0.1
    write_table("star.parquet", src=0 * targets, dst=targets, weight=weights)
    workers = start_cluster(site, "abcd", "--memory 450MiB")
    submit("pagerank --input star.parquet --weighted --workers 4 --iterations 1000000 --repeatable")
    before = reach(lambda it: is_running(it) and it["superstep"] >= 10)
    kill(workers[min(before["workers"], key=lambda it: it["peak_memory_bytes"])["name"]])
    seen = watch(lambda it: is_running(it) and it["attempt"] > before["attempt"], 40)
    assert is_running(seen) or "memory" in seen["reason"], seen
    promise_state("running", seen)


@fails_on_request("prepare-with-little-scratch-fails-after-a-loss")
def test_a_prepare_with_little_scratch_space_survives_a_loss(site: Site) -> None:
    do("lockstep generate road --side 600 --ids scrambled --output roads")
    workers = start_cluster(site, "abc", "--memory 1GiB --scratch-limit 2MiB")
    add_workers(site, "d", "--memory 1GiB --scratch-limit 2MiB")
    site.start("prepare --input roads --output graph --workers 3 --job-id job --store store")
    wait_until(lambda: status()["jobs"])
    # The search for regions begins at 35% of the load.
    loading = reach(lambda it: it["loaded_fraction"] > 0.37)
    assert loading["state"] == "loading"
    kill(workers[loading["workers"][0]["name"]])
    seen = watch()
    assert seen["attempt"] > 1
    promise_state("done", seen)


@fails_on_request("two-outputs-on-a-full-disk-block-each-other")
def test_one_of_two_jobs_ends_on_a_disk_with_room_for_one_and_a_half_outputs(site: Site, disk: Disk) -> None:
    words = "pagerank --input generated:web?scale=18 --iterations 30 --workers 6 --output-format tsv"
    start_cluster(site, "abcdefghijkl")
    disk.resize((size := output_bytes(words)) / 20)
    jobs = ["first", "second"]
    for job in jobs:
        submit(f"{words} --output disk/{job}", job)
    for job in jobs:
        reach(lambda it: it["state"] == "paused", job)
    # The room comes bit by bit, so that the jobs write side by side, as those with large outputs do.
    for tenths in range(1, 16):
        disk.resize(size * tenths / 10)
        time.sleep(1.5)
    watch(lambda _: status("second")["state"] == "done", 100, "first")
    if all(status(job)["state"] != "done" for job in jobs):
        raise BrokenPromise([status(job)["reason"] for job in jobs])


@fails_on_request("cut-trunk-evicts-workers-at-both-ends")
def test_a_cut_trunk_costs_the_workers_of_one_machine(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    switch, path = Switch(site), os.environ["PATH"]
    switch.take_commands(monkeypatch)
    site.lead(options=f"--listen {switch.address}:7000")
    machines = [Machine(site, switch, number) for number in range(15)]
    for number, machine in enumerate(machines):
        options = f"--machine m{number} --listen {machine.address}:0 --threads 1 --memory 1GiB --store store"
        for nth in range(5):
            site.start(f"worker --name m{number}-{nth} {options}", f"{machine.enter} env PATH={path}")
    wait_until(lambda: len(status()["workers"]) == 75)
    submit("checksum --input generated:web?scale=10 --iterations 10000000")
    before = reach(lambda it: it["superstep"] > 20)
    assert len(before["workers"]) == 75 and "event=evicted" not in log()
    machines[3].stop_hearing(machines[7])
    machines[7].stop_hearing(machines[3])
    cut = reach(lambda it: it["attempt"] > before["attempt"])
    rollbacks = reach(lambda it: it["superstep"] > cut["superstep"] + 20)["attempt"] - before["attempt"]
    hit = set(re.findall(r"\b(m\d+)-\d.*event=evicted", log()))
    assert hit and hit <= {"m3", "m7"}, hit
    if len(hit) > 1 or rollbacks > 2:
        raise BrokenPromise(f"{rollbacks} rollbacks, and evictions on {hit}")
