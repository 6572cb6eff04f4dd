"""Ctrl-C, SIGTERM and SIGKILL, and the progress that shows until then."""

import json
import math
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from support import PRELUDE, await_progress, endless_job, interrupt, processes_using, wait_until

import lockstep


def test_ctrl_c_leaves_nothing_of_a_local_cluster(temporary):
    with endless_job() as python:
        await_progress(python, "running, superstep")
        assert len(processes_using(temporary)) > 5
        interrupt(python, temporary)


def test_a_local_cluster_ends_when_python_is_killed(temporary):
    with endless_job() as python:
        await_progress(python, "running, superstep")
        python.kill()
        wait_until(lambda: not processes_using(temporary))


def test_ctrl_c_cancels_a_job_that_is_not_yet_submitted(tmp_path, temporary):
    store = str(tmp_path / "store")
    client = f"lockstep.Connection(lockstep.cluster.RunningCluster({store!r}))"
    with endless_job(client) as python:
        # There is no coordinator yet, so the submission keeps trying.
        await_progress(python, "submitting job endless")
        os.killpg(python.pid, signal.SIGINT)
        await_progress(python, "cancelling job endless")
        with subprocess.Popen(["lockstep", "coordinator", "--store", store]) as coordinator:
            try:
                assert python.stdout.readline() == "interrupted\n"
                status = subprocess.check_output(
                    ["lockstep", "status", "endless", "--json", "--store", store]
                )
                assert json.loads(status)["state"] == "cancelled"
            finally:
                coordinator.kill()


@pytest.fixture
def idle_store(tmp_path):
    """It has a coordinator and no workers, so its jobs wait."""
    with subprocess.Popen(["lockstep", "coordinator", "--store", store := str(tmp_path / "store")]) as leader:
        try:
            wait_until(lambda: subprocess.run(["lockstep", "status", "--store", store]).returncode == 0)
            yield store
        finally:
            leader.kill()


def states_in(store):
    status = json.loads(subprocess.check_output(["lockstep", "status", "--json", "--store", store]))
    return {job["job"]: job["state"] for job in status["jobs"]}


@pytest.mark.parametrize("ending", ["SIGTERM", "exit beside a thread"])
def test_a_python_that_ends_without_ctrl_c_leaves_its_job_and_its_table(ending, idle_store, tmp_path):
    # Ray handles SIGTERM in this way.
    script = (
        f"{PRELUDE}; import threading; signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))\n"
        f"job = lambda: lockstep.connect({idle_store!r}).wcc([(1, 2)], job_id='nightly')\n"
    ) + ("job()" if ending == "SIGTERM" else "threading.Thread(target=job, daemon=True).start(); input()")
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE) as python:
        wait_until(lambda: states_in(idle_store))
        python.terminate() if ending == "SIGTERM" else python.communicate(b"\n")
    assert states_in(idle_store) == {"nightly": "queued"}
    assert len(list(tmp_path.glob("store/clients/*/edges.parquet"))) == 1


def test_a_priority_reaches_the_cluster(idle_store: str) -> None:
    with lockstep.connect(idle_store) as cluster:
        job = cluster.submit("wcc", [(1, 2)], priority=-3)
        assert job.status()["options"]["priority"] == "-3"
        job.cancel()


def test_a_full_queue_is_an_error_of_its_own_kind_unless_the_call_waits_for_room(tmp_path: Path) -> None:
    store = str(tmp_path / "store")
    with subprocess.Popen(["lockstep", "coordinator", "--store", store, "--max-queued-jobs=1"]) as leader:
        try:
            with lockstep.connect(store) as cluster:
                first = cluster.submit("wcc", [(1, 2)], job_id="first")
                for seconds in 0, 0.2:
                    with pytest.raises(lockstep.QueueFullError):
                        cluster.wcc([(1, 2)], wait_for_room=seconds)
                assert len(list(tmp_path.glob("store/clients/*"))) == 2
                (canceller := threading.Timer(1.5, first.cancel)).start()
                cluster.submit("wcc", [(1, 2)], job_id="second", wait_for_room=math.inf)
                canceller.join()
            assert states_in(store) == {"first": "cancelled", "second": "queued"}
        finally:
            leader.kill()


def interrupt_as_it_starts(verb, monkeypatch):
    start = subprocess.Popen.__init__

    def start_and_interrupt(process, words, **options):
        start(process, words, **options)
        if verb in words:
            signal.raise_signal(signal.SIGINT)

    monkeypatch.setattr(subprocess.Popen, "__init__", start_and_interrupt)


@pytest.fixture
def ctrl_c_raises():
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, before)


@pytest.mark.parametrize("verb", ["submit", "prepare"])
def test_ctrl_c_as_a_submission_starts_cancels_its_own_job_and_no_other(
    verb, idle_store, ctrl_c_raises, tmp_path, monkeypatch
):
    other = f"submit wcc --input generated:chain?length=5 --output {tmp_path}/other --job-id taken"
    subprocess.run(["lockstep", *other.split(), "--store", idle_store], check=True)
    interrupt_as_it_starts(verb, monkeypatch)
    with lockstep.connect(idle_store) as cluster:
        for name in "taken", "free":
            with pytest.raises(KeyboardInterrupt):
                (cluster.wcc if verb == "submit" else cluster.prepare)(
                    [(1, 2)], output=tmp_path / name, job_id=name
                )
    assert states_in(idle_store) == {"taken": "queued", "free": "cancelled"}
    assert not any(tmp_path.glob("store/clients/*/edges.parquet"))


@pytest.mark.parametrize("place", ["terminal", "notebook", "pipe"])
def test_progress_shows_unasked_only_where_someone_watches(place, monkeypatch, capsys):
    if place == "terminal":
        monkeypatch.setattr(sys.stderr, "isatty", lambda: True)
    if place == "notebook":
        monkeypatch.setitem(sys.modules, "ipykernel", sys)
    lockstep.wcc([(1, 2)], workers=1)
    out, err = capsys.readouterr()
    assert ("\r" in err, "\r" in out) == (place == "terminal", place == "notebook")
    assert (out + err == "") == (place == "pipe")
