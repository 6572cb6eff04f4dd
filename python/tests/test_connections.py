"""Connections and waits, beside other connections, forked processes and outages."""

import multiprocessing
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

import lockstep
from lockstep.command import Command


def test_closing_a_connection_goes_back_to_the_one_before_it(
    cluster: lockstep.Connection, store: str
) -> None:
    lockstep.connect(store).close()
    with lockstep.wcc([(1, 2)]) as result:
        assert cluster.job(result.report["job"]).has_ended()


@pytest.mark.usefixtures("temporary")
def test_a_command_sees_its_input_end_although_a_process_was_forked_meanwhile() -> None:
    endless = "run pagerank --input=generated:web?scale=8 --output=ranks --iterations=1000000000 --workers=1"
    with Command(*endless.split()) as command:
        process = command.start()
        with multiprocessing.get_context("fork").Pool(1):
            process.communicate(timeout=60)
    assert process.returncode != 0


def test_a_wait_with_a_timeout_keeps_to_it_and_outlasts_an_outage(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def start(*words: str) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "lockstep", *words, f"--store={tmp_path}"])

    def give_up(*_: Any) -> None:
        raise lockstep.UnavailableError("no coordinator answers")

    with start("coordinator") as coordinator:
        try:
            with lockstep.connect(tmp_path) as cluster:
                job = cluster.submit("wcc", [(1, 2)])
        finally:
            coordinator.kill()
    with pytest.raises(TimeoutError):
        job.wait(0.1)
    # This stands for an outage that is longer than a request for the status waits.
    monkeypatch.setattr(lockstep.cluster.RunningCluster, "status", give_up)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(job.wait, 300)
        with start("cluster", "--workers=1", "--threads=1") as processes:
            try:
                assert waiting.result().to_dict() == {1: 1, 2: 1}
                assert len(lockstep.Job(cluster._cluster, job.id).wait(0)) == 2
            finally:
                processes.terminate()
