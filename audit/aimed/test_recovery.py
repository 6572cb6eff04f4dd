"""Recoveries that the audit's drawn faults seldom or never bring about."""

import contextlib
import json
import os
import re
import shutil
import signal
import time
from pathlib import Path

import pytest
from rig import SEED, TIMEOUT_SECONDS, Rig, Status, eventually, fail, succeed, system

ENDLESS = f"checksum --iterations 100000000 --input generated:web?scale=14&seed={SEED} --checkpoint-every 20"


def resumptions(rig: Rig, job: str) -> list[int]:
    events = rig.client.ask_leader(f"/api/jobs/{job}/history")[1]["events"]
    return [it["to_superstep"] or 0 for it in events if it["kind"] == "rollback"]


@pytest.mark.parametrize("machines, members, lost_members", [(2, 2, 1), (3, 3, 2), (4, 2, 1), (8, 4, 1)])
def test_p300_a_small_job_outlives_its_losses_and_all_other_machines(
    machines: int, members: int, lost_members: int
) -> None:
    with Rig() as rig:
        rig.add_coordinator("--store-bandwidth 1KiB")
        job = rig.form(machines).submit(f"{ENDLESS} --workers {members} --min-workers 1")
        before = rig.until(job, lambda it: (it["peer_checkpoint_superstep"] or 0) >= 100)
        for name in set(rig.nodes) - {"c0", *(it["name"] for it in before["workers"][lost_members:])}:
            rig.kill(name)
        rig.until(job, lambda it: it["state"] == "running" and len(it["workers"]) == members - lost_members)
        assert resumptions(rig, job)[-1] >= before["peer_checkpoint_superstep"]


def test_p54_after_an_outage_the_store_first_gets_a_recent_checkpoint() -> None:
    Path("disk").mkdir()
    system("mount -t tmpfs -o size=16m,mode=700 none disk")
    with Rig("disk/store") as rig:
        rig.callback(system, "umount --lazy disk")
        job = rig.form(3).submit(ENDLESS)
        rig.until(job, lambda it: it["saving"]["checkpoints"] > 2)
        with open("disk/ballast", "wb") as ballast:
            while not rig.status(job)["saving"]["obstacle"]:
                with contextlib.suppress(OSError):
                    os.write(ballast.fileno(), bytes(16 << 20))
        early = rig.status(job)["superstep"]
        time.sleep(8)
        stored = rig.status(job)["checkpoint_superstep"]
        Path("disk/ballast").unlink()
        # A checkpoint of which a part had arrived is finished first.
        first = rig.until(job, lambda it: it["checkpoint_superstep"] > stored)["checkpoint_superstep"]
        second = rig.until(job, lambda it: it["checkpoint_superstep"] > first)["checkpoint_superstep"]
        print(f"the store had {stored}, was full at {early}, and then got {first} and {second}")
        assert second > early


def test_p303_a_worker_whose_executors_keep_dying_fails_no_job(rig: Rig) -> None:
    def is_left_out(status: Status) -> bool:
        with contextlib.suppress(OSError):
            for executor in rig.executors("w0"):
                os.kill(executor, signal.SIGKILL)
        return status["state"] == "running" and "w0" not in [it["name"] for it in status["workers"]]

    job = rig.submit(ENDLESS)
    rig.until(job, lambda it: it["superstep"])
    assert rig.until(job, is_left_out)["state"] == "running"


def test_p304_a_job_without_a_leader_stands_still() -> None:
    def superstep() -> str:
        return re.findall(
            r"\nlockstep_worker_superstep (\d+)", rig.client.http("127.0.0.1:7090", "/metrics")[1]
        )[0]

    with Rig() as rig:
        job = rig.form(3, "--http 127.0.0.1:709{n}").submit(ENDLESS)
        rig.until(job, lambda it: it["superstep"])
        rig.kill("c0")
        time.sleep(8)
        held = superstep()
        time.sleep(3)
        assert superstep() == held
        rig.add_coordinator()
        assert rig.until(job, lambda it: it["superstep"] > int(held) + 50)["attempt"] == 1


def test_p306_a_named_run_resumes_after_sigterm() -> None:
    words = f"run {ENDLESS} --workers 2 --threads 1 --job-id named --output out --http 127.0.0.1:7080"
    with Rig() as rig:
        rig.add("run", words)
        eventually(Path("store/secret").exists)
        rig.client.fetch_token()
        before = rig.until("named", lambda it: (it["checkpoint_superstep"] or 0) > 100)
        rig.nodes["run"].terminate()
        rig.nodes["run"].wait(TIMEOUT_SECONDS)
        rig.add("run", words)
        rig.until("named", lambda it: it["attempt"] > 1 and it["state"] == "running")
        assert resumptions(rig, "named")[-1] >= before["checkpoint_superstep"]


def test_p306_an_adopted_copy_resumes_a_job_from_its_checkpoint() -> None:
    with Rig() as rig:
        job = rig.form(2).submit(ENDLESS)
        before = rig.until(job, lambda it: (it["checkpoint_superstep"] or 0) > 100)
    shutil.copytree("store", "copy")
    succeed("store adopt --store copy")
    with Rig("copy") as rig:
        rig.form(2)
        succeed(f"resume {job} --store copy")
        rig.until(job, lambda it: it["state"] == "running")
        assert resumptions(rig, job)[-1] >= before["checkpoint_superstep"]


def test_p307_checkpoints_on_scratch_are_private() -> None:
    with Rig() as rig:
        rig.add_worker("open", umask=0)
        rig.form(1).await_workers(["open"])
        rig.until(rig.submit(ENDLESS), lambda it: it["peer_checkpoint_superstep"])
    files = list(Path("open").rglob("*.kept"))
    assert files and all(
        any(not it.stat().st_mode & 0o077 for it in [file, *file.parents[:-2]]) for file in files
    )


@pytest.mark.parametrize("ids", ["natural", "random"])
def test_p170_p171_a_job_keeps_to_the_memory_and_scratch_space_that_it_advises(ids: str) -> None:
    question = f"pagerank --iterations 5 --input generated:web?scale=16&copies=24&ids={ids}&seed={SEED}"
    job = f"run {question} --workers 2 --threads 1 --report report"
    advice = re.findall(
        r"--memory (\d+)MiB and (\d+)MiB of scratch", fail(f"{job} --memory 20MiB --output a")
    )
    memory, scratch = map(int, advice[0])
    succeed(f"{job} --memory {memory}MiB --scratch-limit {scratch}MiB --output b")
    succeed(f"verify {question} --output b")
    for worker in json.loads(Path("report").read_text())["workers"]:
        assert (
            worker["peak_memory_bytes"] <= memory << 20 and 0 < worker["peak_scratch_bytes"] <= scratch << 20
        )
