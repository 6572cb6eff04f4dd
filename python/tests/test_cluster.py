"""A running cluster. The Rust tests run this file again, with its store in a bucket."""

import gc
import json
import os
import pickle
import subprocess
import sys

import polars
import pytest
from support import await_progress, endless_job, interrupt, wait_until

import lockstep
from lockstep import Messages, Vertex, VertexId
from lockstep.command import Command, call
from lockstep.storage import Scratch, creating, reading, versions

EDGES = polars.DataFrame({"src": [1, 2, 5], "dst": [2, 3, 4]})
COMPONENTS = {1: 1, 2: 1, 3: 1, 4: 4, 5: 4}


def files_of_clients(store):
    return [it["path"].rpartition("/")[2] for it in json.loads(call("files", "list", f"{store}/clients"))]


def state_of(job, cluster):
    return next((it["state"] for it in cluster.status()["jobs"] if it["job"] == job), None)


def test_a_frame_goes_through_the_store_and_nothing_stays_there(store):
    with lockstep.connect(store) as cluster, cluster.wcc(EDGES) as components:
        assert "_SUCCESS" in files_of_clients(store) and "edges.parquet" not in files_of_clients(store)
        assert components.to_dict() == dict(polars.DataFrame(components).rows()) == COMPONENTS
    assert files_of_clients(store) == []


def test_the_plain_functions_use_a_connection_until_it_is_closed(store):
    with lockstep.connect(store) as cluster:
        lockstep.wcc(EDGES, job_id="there")
    lockstep.wcc(EDGES, job_id="here", workers=1)
    assert (state_of("there", cluster), state_of("here", cluster)) == ("done", None)


def test_a_job_id_may_be_a_number_and_a_table_is_always_another_job(store):
    with lockstep.connect(store) as cluster:
        with cluster.wcc(EDGES, job_id=20270106) as components:
            assert (components.report["job"], components.to_dict()) == ("20270106", COMPONENTS)
        with pytest.raises(lockstep.JobError, match="other options.*with a table.*lockstep wait"):
            cluster.wcc(EDGES, job_id=20270106)


def test_a_job_id_may_look_like_an_option(store):
    with lockstep.connect(store) as cluster, cluster.wcc(EDGES, job_id="-x") as components:
        assert (components.to_dict(), state_of("-x", cluster)) == (COMPONENTS, "done")


def test_an_earlier_job_is_announced_and_is_an_error_once_its_output_is_gone(store, caplog):
    job = {"edges": "generated:chain?length=5", "output": f"{store}/nightly", "job_id": "nightly"}
    with lockstep.connect(store) as cluster:
        first = cluster.wcc(**job).to_dict()
        assert caplog.messages == []
        assert cluster.wcc(**job).to_dict() == first
        assert "job nightly is an earlier job" in caplog.text
        parts = {}
        for name, version in versions(job["output"]).items():
            with reading(url := f"{job['output']}/{name}", version) as file:
                parts |= {} if name == "_SUCCESS" else {url: file.read()}
        call("files", "remove", job["output"])
        for url, content in parts.items():
            with creating(url) as file:
                file.write(content)
        with pytest.raises(lockstep.JobError, match="_SUCCESS is gone"):
            cluster.wcc(**job)


def test_a_graph_is_prepared_and_queried(store):
    with lockstep.connect(store):
        graph = lockstep.prepare(EDGES, f"{store}/prepared", undirected=True)
        assert graph.report["vertices"] == 5
        assert lockstep.sssp(graph, 3).to_dict()[1] == 2.0


def test_a_failed_job_raises_its_reason_and_report(store):
    with lockstep.connect(store), pytest.raises(lockstep.JobError, match="99") as failure:
        lockstep.sssp(EDGES, 99)
    assert failure.value.report["state"] == "failed"
    assert files_of_clients(store) == []


def test_a_result_is_removed_when_python_exits(store):
    script = f"import lockstep; kept = lockstep.connect({store!r}).wcc([(1, 2)])"
    assert subprocess.run([sys.executable, "-c", script], check=True, stderr=subprocess.PIPE).stderr == b""
    assert files_of_clients(store) == []


def test_ctrl_c_cancels_the_job(store, temporary):
    with lockstep.connect(store) as cluster, endless_job(f"lockstep.connect({store!r})") as python:
        wait_until(lambda: state_of("endless", cluster) == "running")
        await_progress(python, "/jobs/endless")
        interrupt(python, temporary)
        assert state_of("endless", cluster) == "cancelled"
    assert files_of_clients(store) == []


def test_ctrl_c_after_the_commit_removes_the_files_once_the_job_has_ended(store, monkeypatch):
    finish, call, seen = Command.finish, lockstep.cluster.call, []

    def finish_and_interrupt(command, progress=None):
        printed = finish(command, progress)
        if command._words[0] == "wait":
            raise KeyboardInterrupt
        return printed

    def seem_to_publish_at_first(*words):
        if words[0] == "status":
            seen.append("edges.parquet" in files_of_clients(store))
        return '{"state": "writing"}' if words[0] == "status" and len(seen) == 1 else call(*words)

    with lockstep.connect(store) as cluster:
        monkeypatch.setattr(Command, "finish", finish_and_interrupt)
        monkeypatch.setattr(lockstep.cluster, "call", seem_to_publish_at_first)
        with pytest.raises(KeyboardInterrupt) as interruption:
            cluster.wcc(EDGES)
    assert not hasattr(interruption.value, "__notes__")
    assert (seen, files_of_clients(store)) == ([True, True], [])


def test_a_result_is_renewed_for_as_long_as_it_is_held(store):
    script = (
        "import lockstep.storage; lockstep.storage.RENEWAL_SECONDS = 0.05\n"
        f"with lockstep.connect({store!r}).wcc([(1, 2)]) as kept: print(kept.url); input()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-uc", script], text=True, **pipes) as python:
        clients, folder, _ = python.stdout.readline().rsplit("/", 2)
        wait_until(lambda: "in-use" in versions(f"{clients}/{folder}"))

        def written_at():
            files = json.loads(call("files", "list", f"{clients}/{folder}"))
            return max(it["modified_unix_seconds"] for it in files if it["path"] == "in-use")

        first = written_at()
        wait_until(lambda: written_at() > first)
        python.communicate("\n")
    assert files_of_clients(store) == []


def test_a_submitted_job_is_looked_at_and_waited_for_by_its_handle_or_its_id(store: str) -> None:
    with lockstep.connect(store) as cluster:
        job = cluster.submit("bfs", EDGES, 1)
        wait_until(job.has_ended)
        assert "edges.parquet" not in files_of_clients(store) and not job.cancel()
        with job.wait() as hops:
            assert hops.to_dict()[3] == cluster.job(job.id).wait(0).to_dict()[3] == 2
        with cluster.submit(mark, EDGES, source={1}, workers=7).wait() as marks:
            assert marks.to_dict()[2] == 7
        with pytest.raises(lockstep.JobError, match="the table `edges`"):
            cluster.submit("wcc", {"src": [1, None], "dst": [2, 3]}).wait()
        with pytest.raises(lockstep.JobError, match="no job"):
            cluster.job("unknown")
    assert files_of_clients(store) == []


def test_a_result_outlasts_a_handle_that_was_only_polled_or_was_pickled(store: str) -> None:
    with lockstep.connect(store) as cluster:
        polled, pickled = cluster.submit("bfs", EDGES, 1), cluster.submit("bfs", EDGES, 1)
        others = [cluster.job(polled.id), pickle.loads(pickle.dumps(pickled))]
        wait_until(polled.has_ended)
        pickled.wait()
        del polled, pickled
        gc.collect()
        for other in others:
            assert other.wait().to_dict()[3] == 2
            Scratch(other.wait().url.rpartition("/")[0]).remove()


def test_a_submitted_job_outlasts_a_timeout_and_keeps_its_table_until_it_is_cancelled(store: str) -> None:
    with lockstep.connect(store) as cluster:
        job = cluster.submit("pagerank", EDGES, iterations=10**9)
        wait_until(lambda: job.status()["state"] == "running")
        with pytest.raises(TimeoutError):
            job.wait(0.3)
        assert not job.has_ended() and "edges.parquet" in files_of_clients(store)
        assert job.cancel()
        with pytest.raises(lockstep.JobError, match="cancelled"):
            job.wait()
    assert files_of_clients(store) == []


def test_a_handle_stays_with_its_job_when_a_retry_takes_the_id(cluster: lockstep.Connection) -> None:
    handles = cluster.submit("pagerank", EDGES, iterations=10**9, job_id="twice"), cluster.job("twice")
    assert handles[1].cancel()
    retry = cluster.submit("pagerank", EDGES, iterations=10**9, job_id="twice", retry=True)
    for first in handles:
        assert first.id == "twice" and first.has_ended() and first.cancel()
        with pytest.raises(lockstep.JobError, match="cancelled"):
            first.wait()
    assert not retry.has_ended() and retry.cancel()


def test_an_output_is_read_from_where_the_command_takes_its_url_to_be(store, monkeypatch):
    # The command prefers the endpoint for S3 to the general one.
    if endpoint := os.environ.get("AWS_ENDPOINT_URL") or os.environ.get("AWS_ENDPOINT"):
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", endpoint)
        monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
    with lockstep.connect(store) as cluster:
        assert cluster.wcc(EDGES, output=f"{store}/a//./b/../x/").to_dict() == COMPONENTS


@lockstep.program(combiner=max)
def mark(
    vertex: Vertex[int, int], messages: Messages[int], source: set[VertexId], workers=1, is_negative=False
):
    if vertex.superstep == 0 and vertex.id in source:
        vertex.send_to_neighbours(workers)
    vertex.value = max(messages, default=0) * (-1 if is_negative else 1)
    vertex.vote_to_halt()


def test_a_function_runs_with_its_parameters_even_one_named_like_an_option(store):
    edges = [("a,b", "c"), ("d", "e"), ("f", "g")]
    with lockstep.connect(store):
        marks = lockstep.run(mark, edges, source={"a,b", "d"}, workers=70, is_negative=True).to_dict()
        assert {id: value for id, value in marks.items() if value} == {"c": -70, "e": -70}
        with pytest.raises(lockstep.UsageError, match="colour"):
            lockstep.run(mark, EDGES, source=1, colour=3)
