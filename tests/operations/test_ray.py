"""`lockstep.ray.start` on a real Ray: a head that runs nothing, and three nodes of two CPUs each."""

import json
import os
import re
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from ray_nodes import RayNodes
from support import eventually, examples_in

pytestmark = pytest.mark.needs("ip", "unshare", "nsenter")

NODES = ["198.51.100.2", "198.51.100.3", "198.51.100.4"]
NODE_SIZE = ["--num-cpus=2", f"--memory={3 << 30}"]
CHECKSUM = ["checksum", "--iterations=3000", "--input=generated:web?scale=14"]
SECRET = "a-secret-of-the-bucket"


@pytest.fixture(scope="module")
def shared_nodes():
    with ExitStack() as stack:
        nodes = RayNodes(stack)
        for address in NODES:
            nodes.add(address, *NODE_SIZE)
        yield nodes


@pytest.fixture
def nodes(shared_nodes, tmp_path, monkeypatch):
    """However a test's driver ends, it must leave nothing of ours on the nodes."""
    monkeypatch.chdir(tmp_path)
    yield shared_nodes
    eventually("nothing is left", lambda: not ours(shared_nodes))


def ours(nodes, verb=None):
    found = [it for it in nodes.processes() if it.node and Path(it.words[0]).name == "lockstep"]
    return [it for it in found if verb in (None, it.words[1])]


@contextmanager
def driver(nodes, options):
    """A Python that has started a cluster. Gives it, and a function that runs a line in it."""
    script = "import lockstep, sys\nfor line in sys.stdin: exec(line); print('has run')"
    with nodes.start(
        [sys.executable, "-uc", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as python:

        def run(line):
            print(line, file=python.stdin, flush=True)
            assert "has run\n" in python.stdout, line

        options += f", create_store={not Path('store/identity').exists()}"
        run(f"cluster = lockstep.ray.start('store', timeout_seconds=60, {options})")
        yield python, run


def status(nodes, *job):
    return json.loads(nodes.run("lockstep", "status", *job, "--store=store", "--json"))


def hosts_of_workers(nodes):
    return {it["name"]: it["address"].partition(":")[0] for it in status(nodes)["workers"]}


def refusal(nodes, options):
    """The driver stays until the nodes are clear, so it is the failed call that cleared them."""
    script = (
        f"try: lockstep.ray.start({options})\nexcept lockstep.Error as error: print(repr(error)); input()"
    )
    words = [sys.executable, "-uc", f"import lockstep\n{script}"]
    with nodes.start(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as python:
        error = next(line for line in python.stdout if line.startswith(("UnavailableError", "UsageError")))
        eventually("nothing is left", lambda: not ours(nodes))
        return error


def test_the_example_runs(nodes):
    nodes.run("lockstep", "generate", "web", "--scale=10", "--output=links")
    (example,) = examples_in("docs/launchers.md", "Ray", "python")
    in_a_folder = example.replace("s3://crawl", str(Path.cwd())).replace("=4", "=4, create_store=True")
    nodes.run(sys.executable, "-c", in_a_folder)
    nodes.run("lockstep", "verify", "pagerank", "--input=links", "--output=ranks")


def test_processes_are_spread_sized_by_ray_and_stopped_by_close(nodes):
    with driver(nodes, f"workers=3, env={{'AWS_SECRET_ACCESS_KEY': '{SECRET}'}}") as (_, run):
        assert sorted(hosts_of_workers(nodes).values()) == NODES
        assert {(it["threads"], it["memory_bytes"]) for it in status(nodes)["workers"]} == {(2, 2 << 30)}
        assert len({it.node for it in ours(nodes, "coordinator")}) == 2
        assert all(SECRET in Path(f"/proc/{it.pid}/environ").read_text() for it in ours(nodes))
        assert not any(SECRET in word for it in nodes.processes() for word in it.words)
        run("cluster.close()")
        eventually("nothing is left", lambda: not ours(nodes))


def test_a_process_and_its_actor_die_together_come_back_and_end_with_the_driver(nodes):
    with driver(nodes, "workers=2, threads=1, memory='512MiB'") as (python, _):
        first, second = ours(nodes, "worker")
        # A stopped process could not act on any request to end.
        os.kill(second.pid, signal.SIGSTOP)
        os.kill(second.parent_pid, signal.SIGKILL)
        os.kill(first.pid, signal.SIGKILL)
        dead = {first.pid, first.parent_pid, second.pid}
        eventually("both pairs are dead", lambda: not dead & {it.pid for it in nodes.processes()})
        eventually(
            "both workers are back",
            lambda: len(ours(nodes, "worker")) == 2 and len(hosts_of_workers(nodes)) == 2,
        )
        python.kill()


def test_a_process_dies_with_its_actor_even_if_no_raylet_can_clean_up(nodes):
    with driver(nodes, "workers=1, threads=1"):
        (worker,) = ours(nodes, "worker")
        (raylet,) = (
            it for it in nodes.processes() if it.node == worker.node and it.words[0].endswith("/raylet")
        )
        os.kill(raylet.pid, signal.SIGSTOP)
        try:
            os.kill(worker.parent_pid, signal.SIGKILL)
            # Any longer, and Ray would give the node up.
            eventually("the worker is dead", lambda: not ours(nodes, "worker"), timeout_seconds=10)
        finally:
            os.kill(raylet.pid, signal.SIGCONT)


def test_workers_that_ray_cannot_place_are_an_error_with_the_sizes(nodes):
    error = refusal(
        nodes, "'store', create_store=True, workers=2, threads=3, memory='1GiB', timeout_seconds=3"
    )
    assert "needs 3 CPUs and 1.0 GiB on one node, and the cluster has 6 CPUs" in error


def test_a_process_that_cannot_serve_is_an_error_with_its_reason(nodes):
    error = refusal(nodes, "'store', create_store=True, workers=1, scratch='/dev/null/scratch'")
    assert "the worker on 198.51.100." in error and "cannot use /dev/null/scratch for scratch" in error


def test_a_job_survives_the_loss_of_a_node_with_the_leader_and_a_worker(nodes):
    with driver(nodes, "workers=3, threads=1, memory='512MiB', http='127.0.0.1:0'"):
        lost = host_of_leader(nodes)
        before = hosts_of_workers(nodes)
        assert lost in before.values()
        job = [*CHECKSUM, "--output=sums"]
        nodes.run("lockstep", "submit", *job, "--store=store", "--job-id=sums", "--checkpoint-every=100")
        eventually("there is a checkpoint", lambda: status(nodes, "sums")["checkpoint_superstep"])
        nodes.kill(lost)

        nodes.run("lockstep", "wait", "sums", "--store=store", "--report=report.json")
        assert json.loads(Path("report.json").read_text())["attempt"] > 1
        nodes.run("lockstep", "verify", *job)
        eventually("every worker is back", lambda: hosts_of_workers(nodes).keys() == before.keys())
        assert lost not in hosts_of_workers(nodes).values()
        eventually(
            "there is a standby again",
            lambda: len({it.node for it in ours(nodes, "coordinator")} - {lost}) == 2,
        )
    nodes.add(lost, *NODE_SIZE)


def host_of_leader(nodes):
    listeners = nodes.run("ss", "--tcp", "--listening", "--numeric", "--processes")
    fetch = "import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())"
    for coordinator in ours(nodes, "coordinator"):
        address = re.search(rf"(127\.0\.0\.1:\d+).*pid={coordinator.pid},", listeners)[1]
        if json.loads(nodes.run(sys.executable, "-c", fetch, f"http://{address}/healthz"))["leading"]:
            return coordinator.node


def test_a_node_without_the_package_is_an_error_that_says_to_install_it(nodes):
    nodes.add("198.51.100.5", "--num-cpus=4", f"--memory={3 << 30}", env={"PYTHONPATH": ""})
    error = refusal(nodes, "'store', create_store=True, workers=1, threads=4")
    nodes.kill("198.51.100.5")
    assert "is the same lockstep-graph installed on every node?" in error
    assert "No module named 'lockstep'" in error


def test_a_coordinator_may_found_a_store_only_when_told_to(nodes: RayNodes) -> None:
    assert "create_store=True" in refusal(nodes, "'store', workers=1, threads=1")
    assert not Path("store/identity").exists()
    for is_new in True, False:
        with driver(nodes, "workers=1, threads=1") as (_, run):
            assert ["--create-store" in it.words for it in ours(nodes, "coordinator")] == [is_new] * 2
            run("cluster.close()")
            eventually("nothing is left", lambda: not ours(nodes))
