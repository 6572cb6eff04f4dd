"""Ctrl-C and SIGKILL, and the progress that shows until then."""

import json
import os
import signal
import subprocess
import sys

import pytest
from support import await_progress, endless_job, interrupt, processes_using, wait_until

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
