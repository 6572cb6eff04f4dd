"""Starts a cluster on Ray: `with lockstep.ray.start(store, workers=8) as cluster:`.

Each coordinator and worker is the child of one Ray actor, and neither outlives the other. So Ray alone places
and restarts them, and ends them with the driver. No message of a job passes through Ray.
"""

import ctypes
import os
import re
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Mapping
from concurrent.futures import Future
from contextlib import suppress
from typing import IO, Any, cast

from .arguments import flag_words, option_words
from .client import Connection, attach
from .cluster import RunningCluster
from .command import executable
from .errors import UnavailableError, UsageError
from .storage import Location, absolute_url

try:
    import ray
    from ray.util.scheduling_strategies import PlacementGroupSchedulingStrategy
except ModuleNotFoundError as error:
    raise ModuleNotFoundError("lockstep.ray needs Ray; install `lockstep-graph[ray]`", name="ray") from error

COORDINATORS = 2
COORDINATOR_MEMORY_BYTES = 512 << 20
POLL_SECONDS = 0.2
# Ray restarts an actor at once, however often it dies.
RESTART_PAUSE_SECONDS = 1
PR_SET_PDEATHSIG = 1


def start(
    store: Location,
    *,
    workers: int,
    create_store: bool = False,
    threads: int | None = None,
    memory: str | int | None = None,
    scratch: str | None = None,
    env: Mapping[str, str] | None = None,
    timeout_seconds: float = 300,
    **coordinator_options: object,
) -> Connection:
    """Starts a leader, a standby and `workers` workers, and gives what `lockstep.connect(store)` would.

    They last until the connection is closed or this process ends. Every node must reach `store`.
    A new store in a folder needs `create_store=True`, the first time only: a missing disk looks just like it.
    A worker reserves `threads` CPUs and `memory`, such as "8GiB", from Ray; by default, its share of the
    cluster. `env` is added to each process's environment, as for a bucket's credentials. Other options are
    those of `lockstep coordinator`, such as `failure_timeout="10s"`.
    """
    if workers < 1 or (threads is not None and threads < 1):
        raise UsageError("`workers` and `threads` must be at least 1")
    if not ray.is_initialized():
        ray.init()
    nodes = [node["Resources"] for node in ray.nodes() if node["Alive"] and node["Resources"].get("CPU")]
    threads = threads or _threads_that_fit(nodes, workers)
    memory_bytes = _memory_that_fits(nodes, threads) if memory is None else _size_bytes(memory)

    cluster = RayCluster(absolute_url(store), dict(env or {}))
    try:
        cluster.add_coordinators(coordinator_options, create_store)
        cluster.add_workers(workers, threads, memory_bytes, scratch)
        cluster.wait_until_whole(timeout_seconds)
        return attach(cluster)
    except BaseException:
        cluster.close()
        raise


class RayCluster(RunningCluster):
    """The cluster of a store, and the actors that keep it running."""

    def __init__(self, store_url: str, env: dict[str, str]) -> None:
        super().__init__(store_url)
        self._store_url = store_url
        self._env = env
        self._actors: list[Any] = []
        self._worker_names: set[str] = set()
        self._worker_size = ""
        # A group of their own keeps the coordinators apart, wherever the workers go.
        bundles = [{"memory": float(COORDINATOR_MEMORY_BYTES)}] * COORDINATORS
        self._coordinator_places = ray.util.placement_group(bundles, strategy="SPREAD")

    def add_coordinators(self, options: Mapping[str, object], create_store: bool) -> None:
        for place in range(COORDINATORS):
            strategy = PlacementGroupSchedulingStrategy(self._coordinator_places, place)
            words = ["coordinator", *option_words(options), *flag_words(create_store=create_store)]
            self._add(words, num_cpus=0, memory=COORDINATOR_MEMORY_BYTES, scheduling_strategy=strategy)

    def add_workers(self, count: int, threads: int, memory_bytes: int, scratch: str | None) -> None:
        self._worker_size = f"{threads} CPUs and {memory_bytes / 2**30:.1f} GiB"
        # Names must be unique within a store, which another driver may share.
        prefix = f"ray-{secrets.token_hex(3)}"
        for name in (f"{prefix}-{number}" for number in range(count)):
            self._worker_names.add(name)
            options = {"name": name, "threads": threads, "memory": memory_bytes, "scratch": scratch}
            words = ["worker", "--one-off-name", *option_words(options)]
            self._add(words, num_cpus=threads, memory=memory_bytes, scheduling_strategy="SPREAD")

    def _add(self, words: list[str], **placement: Any) -> None:
        # The environment is an argument because Ray puts a `runtime_env` on a command line.
        actor = ray.remote(Process).options(max_restarts=-1, **placement)
        self._actors.append(actor.remote([*words, self._store], self._env))

    def wait_until_whole(self, timeout_seconds: float) -> None:
        deadline = time.monotonic() + timeout_seconds
        unplaced = [actor.has_started.remote() for actor in self._actors]
        endings = [actor.wait_for_ending.remote() for actor in self._actors]
        absent = self._worker_names
        while unplaced or absent:
            _raise_first_ending(endings)
            if time.monotonic() > deadline:
                problem = self._describe_shortage(len(unplaced)) if unplaced else _describe_absence(absent)
                raise UnavailableError(f"after {timeout_seconds:g}s, {problem}")
            if unplaced:
                unplaced = ray.wait(unplaced, num_returns=len(unplaced), timeout=0)[1]
            else:
                with suppress(UnavailableError):
                    absent = self._worker_names - {worker["name"] for worker in self.status()["workers"]}

    def _describe_shortage(self, unplaced: int) -> str:
        total = ray.cluster_resources()
        return (
            f"Ray has not placed {unplaced} of {len(self._actors)} processes. Each worker needs"
            f" {self._worker_size} on one node, and the cluster has {total.get('CPU', 0):g} CPUs and"
            f" {total.get('memory', 0) / 2**30:.1f} GiB in all. Ask for fewer `workers`, `threads` or"
            " `memory`, or raise `timeout_seconds` if nodes are on their way"
        )

    def close(self) -> None:
        # After `ray.shutdown()` they are gone, and a call would start a new Ray.
        if ray.is_initialized():
            while self._actors:
                ray.kill(self._actors.pop())
            ray.util.remove_placement_group(self._coordinator_places)


class Process:
    """An actor that runs the `lockstep` command, dies when it does, and takes it along when killed."""

    def __init__(self, words: list[str], env: dict[str, str]) -> None:
        host = ray.util.get_node_ip_address()
        self._what = f"the {words[0]} on {host}"
        if words[0] == "worker":
            # Ray chooses the node, and may choose another when it restarts the actor.
            words = [*words, f"--machine={host}"]
        elif ray.get_runtime_context().was_current_actor_reconstructed:
            # A coordinator that finds no store after a restart is on a node that lacks the disk.
            words = [word for word in words if word != "--create-store"]
            env = {**env, "LOCKSTEP_CREATE_STORE": "0"}
        self._ending = Future[str]()
        prctl, actor_pid = ctypes.CDLL(None).prctl, os.getpid()

        def die_with_actor() -> None:
            prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
            # The actor may have died before the line above took effect.
            if os.getppid() != actor_pid:
                os._exit(1)

        # The child dies with the thread that starts it, and Ray calls this on the main one.
        self._child = subprocess.Popen(
            [executable(), *words, f"--listen=[{host}]:0" if ":" in host else f"--listen={host}:0"],
            stdin=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            encoding="utf-8",
            errors="replace",
            # Ray shows the driver every line, of every worker.
            env={"LOCKSTEP_LOG": "warn", "LOCKSTEP_PYTHON": sys.executable, **os.environ, **env},
            preexec_fn=die_with_actor,
        )
        threading.Thread(target=self._follow, daemon=True).start()

    def _follow(self) -> None:
        try:
            complaint = ""
            for line in cast(IO[str], self._child.stderr):
                print(line, end="", file=sys.stderr)
                if line.startswith("error: "):
                    complaint = (
                        line.removeprefix("error").rstrip().replace("--create-store", "`create_store=True`")
                    )
            self._ending.set_result(f"{self._what} ended with status {self._child.wait()}{complaint}")
            time.sleep(RESTART_PAUSE_SECONDS)
        finally:
            os._exit(1)

    def has_started(self) -> None:
        """Ray runs this once it has placed the actor."""

    def wait_for_ending(self) -> str:
        return self._ending.result()


def _raise_first_ending(endings: list[Any]) -> None:
    for ending in ray.wait(endings, timeout=POLL_SECONDS)[0]:
        try:
            raise UnavailableError(ray.get(ending))
        except ray.exceptions.RayError as error:
            raise UnavailableError(
                "Ray could not run Lockstep on a node; is the same lockstep-graph installed on every node?"
                f" Ray says: {error}"
            ) from None


def _describe_absence(names: set[str]) -> str:
    return (
        f"{len(names)} workers, such as {min(names)}, are running but have not joined a leader. Check that"
        " every node sees the same store, and can reach every other on any port"
    )


def _threads_that_fit(nodes: list[dict[str, float]], workers: int) -> int:
    """The most with which the nodes have room for all the workers, and at least one."""
    most = int(max((node["CPU"] for node in nodes), default=1))
    fitting = (it for it in range(most, 1, -1) if sum(node["CPU"] // it for node in nodes) >= workers)
    return next(fitting, 1)


def _memory_that_fits(nodes: list[dict[str, float]], threads: int) -> int:
    """What goes with so many CPUs on the leanest node, even if it has the coordinators too."""
    reserved_bytes = COORDINATORS * COORDINATOR_MEMORY_BYTES
    bytes_per_cpu = min(((node["memory"] - reserved_bytes) // node["CPU"] for node in nodes), default=0)
    if bytes_per_cpu <= 0:
        raise UsageError("Ray has no node yet whose memory could be shared out; pass `memory`")
    return int(bytes_per_cpu) * threads


def _size_bytes(size: str | int) -> int:
    parts = re.fullmatch(r"(\d+(?:\.\d+)?) ?(?:([KMGT])(I?))?B?", str(size).upper())
    if not parts:
        raise UsageError(f"`memory` is {size!r}; expected a size such as '512MiB' or '4GiB'")
    number, prefix, is_binary = parts.groups()
    return int(float(number) * (1024 if is_binary else 1000) ** " KMGT".index(prefix or " "))
