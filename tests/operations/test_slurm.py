"""deploy/slurm/lockstep.sbatch, on a real Slurm."""

import os
import re
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
import slurm_cluster
from support import ROOT, eventually, lockstep, status

pytestmark = pytest.mark.needs(*slurm_cluster.COMMANDS)

SCRIPT = ROOT / "deploy/slurm/lockstep.sbatch"
GRAPH = ("--input", "generated:web?scale=5")
# Any lost or repeated message changes a checksum.
LONG_JOB = ("checksum", *GRAPH, "--iterations", 30_000)
ENDLESS_JOB = ("checksum", *GRAPH, "--iterations", 10**12, "--checkpoint-every", 100)
CHECKPOINT_SUPERSTEPS = 3_000
SAVED = ("--checkpoint-every", CHECKPOINT_SUPERSTEPS)


@pytest.fixture(scope="module")
def slurm(tmp_path_factory):
    with slurm_cluster.running(tmp_path_factory.mktemp("slurm")) as slurm:
        yield slurm


@pytest.fixture
def own_slurm(tmp_path_factory):
    """For a test that makes a node miss Slurm's calls. Slurm may then give it no work for 100 s."""
    with slurm_cluster.running(tmp_path_factory.mktemp("slurm")) as slurm:
        yield slurm


@pytest.fixture(autouse=True)
def verify_on_one_thread(monkeypatch):
    """More would only wait for each other, at every iteration over so small a graph."""
    monkeypatch.setenv("RAYON_NUM_THREADS", "1")


class Batch:
    """One run of the script, on every node."""

    def __init__(
        self,
        slurm,
        folder,
        *job,
        allocation=("--cpus-per-task=1", "--mem=1000"),
        script=SCRIPT,
        scheme="",
        is_first=None,
    ):
        self.slurm, self.store, self.output = slurm, folder / "store", folder / "output"
        self.log = folder / "batch.log"
        options = ("--parsable", f"--nodes={len(slurm_cluster.NODES)}", f"--output={self.log}", *allocation)
        store = f"{scheme}{self.store}"
        is_first = not self.store.exists() if is_first is None else is_first
        sbatch = ["env", *["LOCKSTEP_CREATE_STORE=1"] * is_first, "sbatch"]
        self.id = slurm(*sbatch, *options, script, store, *job, "--output", self.output).strip()
        self.job = f"slurm-{self.id}"

    def await_checkpoint(self):
        eventually("the job is submitted", lambda: self.tasks("wait"))
        eventually("there is a checkpoint", lambda: status(self.store, self.job)["checkpoint_superstep"])

    def processes(self):
        """The command line and environment of all that the batch job has started, by process id."""
        found = {}
        for folder in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                words, settings = ((folder / it).read_text(errors="replace") for it in ("cmdline", "environ"))
                settings = set(settings.split("\0"))
                if {
                    f"SLURM_JOB_ID={self.id}",
                    f"SLURM_CONF={self.slurm.environment['SLURM_CONF']}",
                } <= settings:
                    found[int(folder.name)] = (words.split("\0"), settings)
        return found

    def tasks(self, command, node=None):
        return [
            pid
            for pid, (words, settings) in self.processes().items()
            if Path(words[0]).name == "lockstep" and words[1] == command
            if node is None or f"SLURMD_NODENAME={node}" in settings
        ]

    def end(self):
        """Slurm's state and exit code for the batch job, once nothing of it is left."""
        try:
            eventually("the batch job ends", lambda: not self.slurm("squeue", "-h", "-j", self.id))
        finally:
            print(self.slurm("squeue"), self.log.read_text())
        eventually("no process is left", lambda: not self.processes(), timeout_seconds=5)
        fields = dict(it.partition("=")[::2] for it in self.slurm("scontrol", "show", "job", self.id).split())
        return fields["JobState"], int(fields["ExitCode"].split(":")[0])

    def last_status(self):
        with self.slurm.daemon("reader", "lockstep", "coordinator", "--store", self.store):
            return status(self.store, self.job)

    def assert_recovered(self):
        assert self.end() == ("COMPLETED", 0)
        lockstep("verify", *LONG_JOB, "--output", self.output)
        report = self.last_status()
        assert report["attempt"] > 1
        return report

    def assert_cancelled(self):
        assert self.last_status()["state"] == "cancelled"
        lockstep("run", "wcc", *GRAPH, "--output", self.output, "--workers", 1)


def test_killed_tasks_are_started_again_and_the_answer_is_right(slurm, tmp_path):
    # It cannot finish unless the worker and a coordinator come back.
    batch = Batch(slurm, tmp_path, *LONG_JOB, *SAVED, "--min-workers", 4)
    coordinators = eventually("both coordinators run", lambda: (it := batch.tasks("coordinator"))[1:] and it)
    batch.await_checkpoint()
    for pid in (*coordinators, *batch.tasks("worker", "n2")):
        os.kill(pid, signal.SIGKILL)
    batch.assert_recovered()


def test_a_lost_node_does_not_end_the_allocation(slurm, tmp_path):
    # It cannot finish unless a task can still be started in what is left.
    batch = Batch(slurm, tmp_path, *LONG_JOB, *SAVED, "--min-workers", 3)
    batch.await_checkpoint()
    slurm("scontrol", "update", "NodeName=n4", "State=DOWN", "Reason=test")
    try:
        os.kill(*batch.tasks("worker", "n3"), signal.SIGKILL)
        report = batch.assert_recovered()
        assert sorted(it["name"] for it in report["workers"]) == ["n1", "n2", "n3"]
        assert "Restarts=0" in slurm("scontrol", "show", "job", batch.id)
    finally:
        slurm("scontrol", "update", "NodeName=n4", "State=RESUME")


def test_a_requeued_batch_job_resumes_from_its_checkpoint(slurm, tmp_path):
    batch = Batch(slurm, tmp_path, *LONG_JOB, *SAVED)
    batch.await_checkpoint()
    slurm("scontrol", "requeue", batch.id)
    assert batch.assert_recovered()["supersteps_redone"] < CHECKPOINT_SUPERSTEPS
    assert "Restarts=1" in slurm("scontrol", "show", "job", batch.id)


@pytest.mark.parametrize("is_requeued", [False, True])
def test_the_restarts_of_the_batch_job_that_called_sbatch_do_not_count(slurm, tmp_path, is_requeued):
    options = ("--cpus-per-task=1", "--mem=1000", "--export=ALL,SLURM_RESTART_COUNT=1")
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=options)
    batch.await_checkpoint()
    if is_requeued:
        saved, waits = status(batch.store, batch.job), batch.tasks("wait")
        slurm("scontrol", "requeue", batch.id)
        eventually(
            "it has run again",
            lambda: set(batch.tasks("wait")) - set(waits) or not slurm("squeue", "-h", "-j", batch.id),
        )
        resumed = status(batch.store, batch.job)
        assert resumed["state"] != "cancelled"
        assert resumed["checkpoint_superstep"] >= saved["checkpoint_superstep"]
    slurm("scancel", batch.id)
    batch.end()
    batch.assert_cancelled()


def test_the_requeued_last_task_of_an_array_resumes_from_its_checkpoint(slurm, tmp_path):
    # The last task's id is also that of the array, whose other task has ended and was never requeued.
    script = tmp_path / "array.sbatch"
    script.write_text(
        SCRIPT.read_text().replace("set -u\n", "set -u\n((SLURM_ARRAY_TASK_ID == 2)) || exit 0\n")
    )
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=("--array=1-2%1", "--mem=1000"), script=script)
    batch.await_checkpoint()
    task, saved, waits = f"{batch.id}_2", status(batch.store, batch.job), batch.tasks("wait")
    slurm("scontrol", "requeue", task)
    eventually(
        "it has run again",
        lambda: set(batch.tasks("wait")) - set(waits) or not slurm("squeue", "-h", "-j", task),
    )
    resumed = status(batch.store, batch.job)
    assert resumed["state"] != "cancelled"
    assert resumed["checkpoint_superstep"] >= saved["checkpoint_superstep"]
    slurm("scancel", task)
    batch.end()
    batch.assert_cancelled()


def test_the_loss_of_the_node_that_runs_the_script_requeues_the_batch_job(own_slurm, tmp_path):
    slurm = own_slurm
    batch = Batch(slurm, tmp_path, *LONG_JOB, *SAVED, allocation=("--nodes=3", "--mem=1000"))
    batch.await_checkpoint()
    # Its step daemons are stopped, so that Slurm learns nothing from that node, as after a power cut.
    on_node = [pid for pid, (_, settings) in batch.processes().items() if "SLURMD_NODENAME=n1" in settings]
    daemons = step_daemons_of(on_node)
    send(signal.SIGSTOP, [*daemons, *on_node])
    try:
        # Once a group's leader is dead the kernel wakes the rest, and an srun that wakes cancels its step.
        send(signal.SIGKILL, [-group for group in groups_of(on_node)])
        slurm("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=test")
        eventually("it is requeued", lambda: "Restarts=1" in slurm("scontrol", "show", "job", batch.id))
        send(signal.SIGKILL, daemons)
        assert batch.assert_recovered()["supersteps_redone"] < CHECKPOINT_SUPERSTEPS
    finally:
        send(signal.SIGKILL, daemons)
        slurm("scontrol", "update", "NodeName=n1", "State=RESUME")


def test_the_watchers_outlive_a_first_node_whose_processes_are_killed_one_by_one(own_slurm, tmp_path):
    slurm = own_slurm
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=("--nodes=3", "--mem=1000"))
    batch.await_checkpoint()

    def those_that_begin(*words):
        return [pid for pid, (command, _) in batch.processes().items() if command[:2] == [*words]]

    eventually("both watchers run", lambda: len(those_that_begin("sleep", "5")) == 2)
    launcher = ("srun", "--job-name=watcher")
    eventually("each has one process on the first node", lambda: len(those_that_begin(*launcher)) == 2)
    on_node = [pid for pid, (_, settings) in batch.processes().items() if "SLURMD_NODENAME=n1" in settings]
    daemons, groups = step_daemons_of(on_node), groups_of(on_node)
    send(signal.SIGSTOP, daemons)
    try:
        launchers = those_that_begin(*launcher)
        send(signal.SIGSTOP, [pid for pid in on_node if pid not in launchers])
        send(signal.SIGKILL, launchers)
        eventually("they are dead", lambda: not those_that_begin(*launcher))
        send(signal.SIGKILL, [-group for group in groups])
        slurm("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=test")
        eventually("it is requeued", lambda: "Restarts=1" in slurm("scontrol", "show", "job", batch.id))
    finally:
        send(signal.SIGKILL, daemons)


@pytest.mark.parametrize("nodes", ["n1,n2", "n1,n2,n4"])
def test_the_loss_of_the_first_two_nodes_together_requeues_the_batch_job(own_slurm, tmp_path, nodes):
    slurm, lost = own_slurm, {f"SLURMD_NODENAME={node}" for node in nodes.split(",")}
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB)
    batch.await_checkpoint()
    on_nodes = [pid for pid, (_, settings) in batch.processes().items() if lost & settings]
    daemons = step_daemons_of(on_nodes)
    send(signal.SIGSTOP, [*daemons, *on_nodes])
    try:
        send(signal.SIGKILL, [-group for group in groups_of(on_nodes)])
        slurm("scontrol", "update", f"NodeName={nodes}", "State=DOWN", "Reason=test")
        eventually("it is requeued", lambda: "Restarts=1" in slurm("scontrol", "show", "job", batch.id))
    finally:
        send(signal.SIGKILL, daemons)
    eventually("it waits", lambda: slurm("squeue", "-h", "-j", batch.id, "-o", "%T").strip() == "PENDING")
    assert batch.last_status()["checkpoint_superstep"]


@pytest.mark.parametrize("fault", ["shut down", "set down"])
def test_a_first_node_that_is_taken_away_alive_requeues_the_batch_job(own_slurm, tmp_path, fault):
    slurm = own_slurm
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=("--nodes=3", "--mem=1000"))
    batch.await_checkpoint()
    eventually(
        "the watcher runs", lambda: any(it[:2] == ["sleep", "5"] for it, _ in batch.processes().values())
    )
    saved = status(batch.store, batch.job)
    if fault == "shut down":
        processes = batch.processes().items()
        send(signal.SIGTERM, [pid for pid, (_, settings) in processes if "SLURMD_NODENAME=n1" in settings])
    else:
        slurm("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=test")
    eventually("it is requeued", lambda: "Restarts=1" in slurm("scontrol", "show", "job", batch.id))
    eventually("it waits", lambda: slurm("squeue", "-h", "-j", batch.id, "-o", "%T").strip() != "COMPLETING")
    batch.await_checkpoint()
    resumed = status(batch.store, batch.job)
    assert resumed["state"] != "cancelled"
    assert resumed["checkpoint_superstep"] >= saved["checkpoint_superstep"]
    # What Slurm has recorded of the first run must not turn this into another requeue.
    slurm("scancel", batch.id)
    assert batch.end() == ("CANCELLED", 1)
    batch.assert_cancelled()


def test_a_killed_wait_is_started_again(slurm, tmp_path):
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB)
    batch.await_checkpoint()
    killed = batch.tasks("wait")
    send(signal.SIGKILL, killed)
    eventually("there is another", lambda: set(batch.tasks("wait")) - set(killed))
    assert status(batch.store, batch.job)["state"] != "cancelled"
    slurm("scancel", batch.id)
    assert batch.end() == ("CANCELLED", 1)


def step_daemons_of(pids):
    found = set()
    for pid in pids:
        with suppress(OSError):
            parent = Path(f"/proc/{pid}/status").read_text().partition("PPid:")[2].split()[0]
            if Path(f"/proc/{parent}/comm").read_text().startswith("slurmstepd"):
                found.add(int(parent))
    return found


def groups_of(pids):
    found = set()
    for pid in pids:
        with suppress(ProcessLookupError):
            found.add(os.getpgid(pid))
    return found


def send(number, pids):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def delay_coordinators(folder):
    """Gives a folder with a `lockstep` whose coordinators start only once a status has given up on them."""
    real, mark, path = shutil.which("lockstep"), folder / "gave-up", folder / "bin/lockstep"
    path.parent.mkdir()
    path.write_text(
        "#!/bin/sh\n"
        f'[ "$1" != coordinator ] || until [ -e {mark} ]; do sleep 0.1; done\n'
        f'[ "$1" = status ] || exec {real} "$@"\n'
        f'{real} "$@" || {{ touch {mark}; exit 1; }}\n'
    )
    path.chmod(0o755)
    return path.parent


@pytest.mark.parametrize("coordinators_are_late", [False, True])
def test_the_next_batch_job_cancels_a_job_whose_batch_job_was_cancelled_while_it_waited(
    slurm, tmp_path, coordinators_are_late
):
    abandoned = Batch(slurm, tmp_path, *ENDLESS_JOB)
    abandoned.await_checkpoint()
    slurm("scontrol", "requeuehold", abandoned.id)
    eventually("it waits", lambda: slurm("squeue", "-h", "-j", abandoned.id, "-o", "%T").strip() == "PENDING")
    slurm("scancel", abandoned.id)
    options = ["--cpus-per-task=1", "--mem=1000"]
    if coordinators_are_late:
        options.append(f"--export=ALL,PATH={delay_coordinators(tmp_path)}:{os.environ['PATH']}")
    assert Batch(slurm, tmp_path, "wcc", *GRAPH, allocation=options).end() == ("COMPLETED", 0)
    assert abandoned.last_status()["state"] == "cancelled"


@pytest.mark.parametrize("scheme", ["", "file://"], ids=["folder", "url"])
def test_the_next_batch_job_cancels_a_named_job_only_if_its_batch_job_is_gone(slurm, tmp_path, scheme):
    def start(name, *job):
        options = ("--cpus-per-task=1", "--mem=1000", f"--export=ALL,XDG_STATE_HOME={tmp_path / 'state'}")
        batch = Batch(slurm, tmp_path, *job, f"--job-id={name}", allocation=options, scheme=scheme)
        batch.job = name
        return batch

    def notes():
        return [it.name for it in tmp_path.glob("**/slurm/**/*") if it.is_file()]

    abandoned = start("nightly", *ENDLESS_JOB)
    abandoned.await_checkpoint()
    slurm("scontrol", "requeuehold", abandoned.id)
    eventually("it waits", lambda: slurm("squeue", "-h", "-j", abandoned.id, "-o", "%T").strip() == "PENDING")
    # The script has looked for abandoned jobs by the time that its own is refused.
    assert start("misused", "sssp", *GRAPH).end() == ("FAILED", 2)
    assert abandoned.last_status()["state"] != "cancelled"

    slurm("scancel", abandoned.id)
    assert start("next", "wcc", *GRAPH).end() == ("COMPLETED", 0)
    assert abandoned.last_status()["state"] == "cancelled"
    assert not notes()

    with slurm.daemon("desk", "lockstep", "coordinator", "--store", abandoned.store):
        job = ("--output", tmp_path / "other", "--job-id=by-hand")
        lockstep("submit", *ENDLESS_JOB, *job, "--store", abandoned.store)
    assert start("misused", "sssp", *GRAPH).end() == ("FAILED", 2)
    abandoned.job = "by-hand"
    assert abandoned.last_status()["state"] != "cancelled"


def test_the_users_filter_for_the_queue_does_not_make_a_waiting_batch_job_seem_gone(slurm, tmp_path):
    waiting = Batch(slurm, tmp_path, *ENDLESS_JOB)
    waiting.await_checkpoint()
    slurm("scontrol", "requeuehold", waiting.id)
    eventually("it waits", lambda: slurm("squeue", "-h", "-j", waiting.id, "-o", "%T").strip() == "PENDING")
    options = ("--cpus-per-task=1", "--mem=1000", "--export=ALL,SQUEUE_STATES=running")
    assert Batch(slurm, tmp_path, "sssp", *GRAPH, allocation=options).end() == ("FAILED", 2)
    slurm("scancel", waiting.id)
    assert waiting.last_status()["state"] != "cancelled"


@pytest.mark.parametrize(
    "allocation",
    [("--cpus-per-task=2", "--mem=1000"), ("--cpus-per-task=2", "--mem-per-cpu=500")],
    ids=["by-node", "by-core"],
)
def test_workers_are_as_large_as_the_allocation_and_scancel_cancels_the_job(slurm, tmp_path, allocation):
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=allocation)
    batch.await_checkpoint()
    workers = [
        (it["name"], it["threads"], it["memory_bytes"], it["job"]) for it in status(batch.store)["workers"]
    ]
    assert workers == [(node, 2, 900 << 20, batch.job) for node in slurm_cluster.NODES]
    slurm("scancel", batch.id)
    assert batch.end() == ("CANCELLED", 1)
    batch.assert_cancelled()


def test_every_coordinator_of_the_script_gets_the_users_options(slurm, tmp_path):
    traced = tmp_path / "traced.sbatch"
    traced.write_text(SCRIPT.read_text().replace("\nset -u\n", "\nset -ux\n"))
    allocation = ("--mem=1000", "--export=ALL,LOCKSTEP_COORDINATOR_OPTIONS=--retention=365d")
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=allocation, script=traced)
    batch.await_checkpoint()
    slurm("scancel", batch.id)
    assert batch.end() == ("CANCELLED", 1)
    assert set(re.findall(r"lockstep coordinator (--[a-z]+)", batch.log.read_text())) == {"--retention"}


def test_the_time_limit_cancels_the_job(slurm, tmp_path):
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=("--mem=1000", "--time=10"))
    batch.await_checkpoint()

    def end_now():
        # Slurm refuses a time in the past, and a new second may begin while the request is on its way.
        with suppress(subprocess.CalledProcessError):
            slurm("scontrol", "update", f"JobId={batch.id}", "EndTime=now")
            return True

    eventually("Slurm takes the time limit", end_now)
    assert batch.end() == ("TIMEOUT", 1)
    batch.assert_cancelled()


def test_the_exit_code_is_that_of_a_failed_job_or_of_wrong_usage(slurm, tmp_path_factory):
    failed = Batch(
        slurm, tmp_path_factory.mktemp("failed"), "sssp", *GRAPH, "--source", 10**9, "--job-id=mine"
    )
    misused = Batch(slurm, tmp_path_factory.mktemp("misused"), "sssp", *GRAPH)
    assert (failed.end(), misused.end()) == (("FAILED", 1), ("FAILED", 2))
    assert "which is not a vertex" in failed.log.read_text()


@pytest.mark.parametrize(
    ("own", "inherited"),
    [("--mem=0", "NODE"), ("--mem=0", "CPU"), ("--mem=1000", "CPU"), ("--mem-per-cpu=1000", "NODE")],
)
def test_workers_do_not_get_the_memory_of_the_batch_job_that_called_sbatch(slurm, tmp_path, own, inherited):
    allocation = ("--cpus-per-task=1", own, f"--export=ALL,SLURM_MEM_PER_{inherited}=10")
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=allocation)
    batch.await_checkpoint()
    limits = {it["memory_bytes"] for it in status(batch.store)["workers"]}
    slurm("scancel", batch.id)
    batch.end()
    assert min(limits) > 900 << 20 if own == "--mem=0" else limits == {900 << 20}


def test_scancel_frees_the_output_of_a_suspended_job(own_slurm: slurm_cluster.Slurm, tmp_path: Path) -> None:
    batch = Batch(own_slurm, tmp_path, *ENDLESS_JOB)
    batch.await_checkpoint()
    (waiter,) = batch.tasks("wait")
    own_slurm("scontrol", "suspend", batch.id)
    eventually("it is stopped", lambda: "(stopped)" in Path(f"/proc/{waiter}/status").read_text())
    own_slurm("scancel", batch.id)
    batch.end()
    other = tmp_path / "other"
    other.mkdir()
    batch.output.mkdir(exist_ok=True)
    (other / "output").symlink_to(batch.output)
    assert Batch(own_slurm, other, "wcc", *GRAPH).end() == ("COMPLETED", 0)


def test_scancel_frees_the_id_of_a_job_that_waits(slurm: slurm_cluster.Slurm, tmp_path: Path) -> None:
    named = ("--job-id", "nightly", "--retry")
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, *named)
    batch.job = "nightly"
    batch.await_checkpoint()
    slurm("scontrol", "requeuehold", batch.id)
    eventually("it waits", lambda: slurm("squeue", "-h", "-j", batch.id, "-o", "%T").strip() == "PENDING")
    slurm("scancel", batch.id)
    assert Batch(slurm, tmp_path, "wcc", *GRAPH, *named).end() == ("COMPLETED", 0)


def test_workers_keep_checkpoints_on_their_nodes_disks_and_get_the_users_options(
    slurm: slurm_cluster.Slurm, tmp_path: Path
) -> None:
    settings = f"--export=ALL,SLURM_TMPDIR={tmp_path}/disk,LOCKSTEP_WORKER_OPTIONS=--zone=east"
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB, allocation=("--mem=1000", settings))
    batch.await_checkpoint()
    processes = batch.processes()
    assert ["--zone=east" in processes[pid][0] for pid in batch.tasks("worker")] == [True] * 4
    eventually("a worker keeps a file", lambda: list(tmp_path.glob("disk/lockstep-state-*")))
    slurm("scancel", batch.id)
    assert batch.end() == ("CANCELLED", 1)


def test_a_batch_job_that_is_repeated_with_retry_carries_its_job_on(
    own_slurm: slurm_cluster.Slurm, tmp_path: Path
) -> None:
    def start() -> Batch:
        options = ("--cpus-per-task=1", "--mem=1000", "--no-requeue")
        batch = Batch(own_slurm, tmp_path, *ENDLESS_JOB, "--job-id=nightly", "--retry", allocation=options)
        batch.job = "nightly"
        batch.await_checkpoint()
        return batch

    first = start()
    key = status(first.store, first.job)["key"]
    own_slurm("scontrol", "update", "NodeName=n1", "State=DOWN", "Reason=test")
    own_slurm("scontrol", "update", "NodeName=n1", "State=RESUME")
    first.end()
    second = start()
    report = status(second.store, second.job)
    own_slurm("scancel", second.id)
    second.end()
    assert report["key"] == key


def test_no_coordinator_of_a_later_batch_job_may_found_the_store(
    slurm: slurm_cluster.Slurm, tmp_path: Path
) -> None:
    lockstep(
        "run", "wcc", *GRAPH, "--output", tmp_path / "first", "--store", tmp_path / "store", "--workers", 1
    )
    batch = Batch(slurm, tmp_path, *ENDLESS_JOB)
    batch.await_checkpoint()
    founders = [
        words for words, settings in batch.processes().values() if "LOCKSTEP_CREATE_STORE=1" in settings
    ]
    slurm("scancel", batch.id)
    batch.end()
    assert not founders


def test_a_later_batch_job_founds_no_store_in_a_bare_mount_point(
    slurm: slurm_cluster.Slurm, tmp_path: Path
) -> None:
    store = tmp_path / "store"
    lockstep("run", "wcc", *GRAPH, "--output", tmp_path / "first", "--store", store, "--workers", 1)
    store.rename(tmp_path / "away")
    batch = Batch(slurm, tmp_path, "wcc", *GRAPH, is_first=False)
    assert batch.end() == ("FAILED", 1)
    assert "LOCKSTEP_CREATE_STORE=1" in batch.log.read_text()
    assert not store.exists()
