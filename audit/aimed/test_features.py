"""Replay, guests, kept graphs, the log's snapshot and backups, each through a loss."""

import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import pytest
from rig import SEED, Rig, Status, command, eventually, fail, rows, succeed
from samples import as_text, distances, draw_edges, write

TINY = "wcc --input generated:chain?length=9 --workers 1"
KEPT = "the workers have kept this graph"
RELAY = """
from typing import NamedTuple
from lockstep import Messages, Vertex, program

class Note(NamedTuple):
    a: int
    b: int
    c: int
    d: int

@program()
def relay(vertex: Vertex[int, Note], messages: Messages[Note]):
    total = vertex.value + vertex.id
    for note in messages:
        total = (total + note.a + note.b + note.c + note.d) % 1000003
    vertex.value = total
    if vertex.superstep < 9:
        for target in vertex.neighbours:
            vertex.send(target, Note(total + 1, vertex.superstep, target % 1000, 7))
    else:
        vertex.vote_to_halt()
"""


def a_member(status: Status, random: Random) -> str:
    assert status["state"] == "running", f"the case did not come about: {status['reason']}"
    return random.choice(status["workers"])["name"]


@pytest.mark.parametrize("program", ["checksum", "pagerank --damping 0.999"])
@pytest.mark.parametrize("spares", [0, 3])
def test_p460_p461_replay_and_guests_change_no_answer(program: str, spares: int) -> None:
    question = f"{program} --iterations 900 --input generated:web?scale=15&seed={SEED}"
    random = Random(f"{SEED} {program} {spares}")
    with Rig() as rig:
        job = rig.form(9 + spares).submit(f"{question} --workers 9 --min-workers 4 --checkpoint-every 60")
        for attempt, superstep in enumerate([100, 280, 460], 1):

            def is_due(it: Status, attempt: int = attempt, superstep: int = superstep) -> bool:
                return it["state"] == "running" and it["attempt"] >= attempt and it["superstep"] >= superstep

            rig.kill(a_member(rig.until(job, is_due), random))
        report = rig.finish(job)
    succeed(f"verify {question} --output {job}")
    assert report["messages_sent"] == report["messages_received"] == 900 * report["edges"]
    assert 0 < report["supersteps_replayed"] <= report["supersteps_redone"]


def test_p10_a_member_that_wakes_after_30_s_changes_nothing(rig: Rig) -> None:
    question = f"checksum --iterations 3000 --input generated:web?scale=14&seed={SEED}"
    job = rig.submit(f"{question} --workers 3 --min-workers 3 --checkpoint-every 50")
    sleeper = a_member(rig.until(job, lambda it: it["superstep"] > 120), Random(SEED))
    os.killpg(rig.nodes[sleeper].pid, signal.SIGSTOP)
    frozen_at = time.monotonic()
    second = rig.until(job, lambda it: it["state"] == "running" and it["attempt"] > 1)
    # A further loss holds the job open until the sleeper is back, and makes it need that worker.
    rig.kill(a_member(second, Random(SEED)))
    paused = rig.until(job, lambda it: it["state"] == "paused")
    time.sleep(max(0, frozen_at + 30 - time.monotonic()))
    assert rig.until(job, lambda _: True)["superstep"] <= paused["superstep"] + 1
    os.killpg(rig.nodes[sleeper].pid, signal.SIGCONT)
    assert sleeper in [it["name"] for it in rig.finish(job)["workers"]]
    succeed(f"verify {question} --output {job}")


@pytest.mark.parametrize(
    "program, every, number",
    [("relay.py", 4, signal.SIGKILL), ("relay.py", 4, signal.SIGTERM), ("lcc --strict", 2, signal.SIGKILL)],
)
def test_p14_p62_spilled_messages_stay_on_scratch_through_a_loss(
    program: str, every: int, number: int
) -> None:
    """Each of the program's messages depends on its target, so that no engine can gather them instead."""
    write("relay.py", RELAY)
    words = f"{program} --input generated:web?scale=19&seed={SEED} --workers 4 --checkpoint-every {every}"
    with Rig() as rig:
        expected = rig.form(5, "--memory 128MiB").answer(words)
        job = rig.submit(words)
        before = rig.until(job, lambda it: (it["peer_checkpoint_superstep"] or 0) >= every)
        os.killpg(rig.nodes[a_member(before, Random(SEED))].pid, number)
        report = rig.finish(job)
    assert report["spilled_bytes"] and report["attempt"] + report["moves"] > 1, "the case did not come about"
    assert rows(job) == expected
    assert max(it["peak_memory_bytes"] for it in report["workers"]) <= 128 << 20


def test_p464_a_kept_graph_answers_only_for_its_own_files(rig: Rig) -> None:
    write("pairs.tsv", as_text([("source", "target"), *((1, it) for it in range(1, 2001))]))
    first = draw_edges(2000, 8000)
    for edges in first, [(source, target, 9 - weight) for source, target, weight in first]:
        shutil.rmtree("prepared", ignore_errors=True)
        succeed(f"prepare --input {write('edges.tsv', as_text(edges))} --output prepared --workers 2")
        kept_before = uses_of_a_kept_graph()
        for is_lost in False, False, True, False:
            job = rig.submit("sssp --input prepared --pairs pairs.tsv --workers 3")
            if is_lost:
                rig.kill(victim := f"w{SEED % 4}")
                rig.add_worker(victim)
            rig.finish(job)
            assert rows(job) == distances(edges)
        assert uses_of_a_kept_graph() > kept_before, "the case did not come about"


def uses_of_a_kept_graph() -> int:
    return sum(log.read_text().count(KEPT) for log in Path().glob("w?.log"))


def state_of(rig: Rig, job: str) -> str:
    return json.loads(command(f"status {job} --json --store {rig.store}").stdout)["state"]


def test_p37_p465_expired_jobs_keep_their_ids_through_snapshots_and_new_leaders() -> None:
    def run(job: str) -> str:
        eventually(lambda: command(rig.submission(TINY, job)).returncode == 0)
        is_cancelled = job.endswith("7") and command(f"cancel {job} --store store").returncode == 0
        ended = "cancelled" if command(f"wait {job} --store store").returncode else "done"
        assert ended == "cancelled" or not is_cancelled
        return ended

    random, jobs = Random(SEED), [f"job{number}" for number in range(250)]
    with Rig() as rig, ThreadPoolExecutor(4) as pool:
        rig.add_coordinator("--retention 1s")
        rig.form(4)
        ends = [pool.submit(run, job) for job in jobs]
        for number in sorted(random.sample(range(60, 250), 6)):
            ends[number].result()
            rig.kill("c0")
            rig.add_coordinator("--retention 1s")
        states = [it.result() for it in ends]
        eventually(Path("store/log-snapshot/base").exists)
        for harm in b"", b"damage":
            rig.kill("c0")
            with open("store/log-snapshot/base", "ab") as snapshot:
                snapshot.write(harm)
            rig.add_coordinator("--retention 1s")
            rig.await_workers(["w0"])
            assert list(pool.map(lambda job: state_of(rig, job), jobs)) == states
            for job in random.sample(jobs, 10):
                fail(f"submit {TINY} --sizes --store store --job-id {job} --output other-{job}")
                assert "earlier job" in command(rig.submission(TINY, job)).stderr


def test_p436_a_backup_of_a_busy_store_has_every_confirmed_job_and_resumes(rig: Rig) -> None:
    question = f"checksum --iterations 4000 --input generated:web?scale=14&seed={SEED}"
    long = rig.submit(f"{question} --workers 3 --min-workers 3 --checkpoint-every 20")
    confirmed = [rig.submit(TINY) for _ in range(5)]
    before = rig.until(long, lambda it: (it["checkpoint_superstep"] or 0) > 100)
    with ThreadPoolExecutor(1) as pool:
        backup = pool.submit(succeed, "store backup backup --store store")
        while not backup.done():
            rig.finish(rig.submit(TINY))
        backup.result()
    assert rig.until(long, lambda _: True)["state"] == "running", "the case did not come about"
    for name in list(rig.nodes):
        rig.kill(name)
    for folder in "store", "w0", "w1", "w2", "w3":
        shutil.rmtree(folder)
    succeed("store backup store --store backup")
    rig.form(4)
    for job in confirmed:
        rig.finish(job)
        assert rows(job) == dict.fromkeys(range(9), 0)
    resumed = rig.until(long, lambda it: it["state"] == "running" and it["attempt"] > before["attempt"])
    assert resumed["superstep"] >= before["checkpoint_superstep"]
    rig.finish(long)
    succeed(f"verify {question} --output {long}")
