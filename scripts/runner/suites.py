"""Finds the chosen tests, and orders them: the longest first, and those that need a quiet machine last."""

import json
import os
import subprocess
import sys
import zlib
from dataclasses import dataclass
from pathlib import Path

from .budget import CORES, MOST_SLOTS
from .schedule import Task

ROOT = Path(__file__).resolve().parents[2]
CARGO_TEST = ["cargo", "test", "--locked", "--workspace", "--no-fail-fast"]
PYTHON = Path(os.environ.get("LOCKSTEP_TEST_VENV") or ROOT / "target/venv").absolute() / "bin/python"
END_TO_END = "crates/lockstep/tests/end_to_end/main.rs"
SIMULATOR = "crates/sim/tests/seeds.rs"
PYTHON_TESTS = "python/tests"

# A suite has so many threads or processes, and a slot for each.
SUITE_SLOTS = min(4, len(CORES))
SUITE_THREADS = {"RUST_TEST_THREADS": str(SUITE_SLOTS)}
PYTHON_SLOTS = min(8, max(2, len(CORES) // 4))
# These arguments say how a test runs, and not which tests do.
RUN_OPTIONS = "--ignored", "--include-ignored", "--nocapture", "--no-capture", "--show-output"
# The end-to-end tests that `--quick` runs.
QUICK_MODULES = ["programs::answers::", "commands::jobs::", "commands::usage::", "inputs::formats::"]
# This test is marked as ignored, because it needs these graphs, which are not part of the repository.
GRAPHALYTICS_TEST = "programs::graphalytics::all_24_cases_pass_on_a_cluster"
GRAPHALYTICS = os.environ.get("LOCKSTEP_GRAPHALYTICS")
# So are the tests in these modules that mount a file system, which not every machine allows.
MOUNTING_MODULES = "storage::mounts::", "storage::full_disks::"
MOUNT = "unshare --map-root-user --mount mount -t tmpfs tmpfs /tmp"
# These start so many workers or threads that they starve other tests, so each takes half of the slots.
CROWDED_TESTS = (
    "documents::benchmark::the_scripts_for_separate_machines_verify_a_series_and_confirm_its_faults",
    "recovery::guests::",
    "recovery::replay::",
    "recovery::relays::a_job_with_trunks_outlives_a_killed_gateway_and_a_frozen_machine",
    "recovery::relays::a_job_that_shrinks_to_64_workers_goes_from_relayed_to_direct_exchange",
    "recovery::relays::no_worker_has_more_connections_than_four_times_the_root_of_their_number",
    "recovery::slow_readers::a_wide_job_reads_before_its_links_carry_anything",
    "recovery::replicas::a_whole_machine_of_eight_workers_is_lost_and_the_job_resumes_from_the_other_machines",
)
# This one checks rates, and runs alone, since a link's clock stops while a worker has no core.
MEASURING_TEST = (
    "commands::doctor::a_machine_is_named_with_the_direction_in_which_it_is_slow_unless_all_are_alike"
)


@dataclass(frozen=True)
class Binary:
    path: str
    # Cargo would run it here.
    folder: Path

    def tests(self, *arguments: str) -> list[str]:
        lines = subprocess.check_output([self.path, *arguments, "--list"], text=True).splitlines()
        return [line.removesuffix(": test") for line in lines if line.endswith(": test")]


def build() -> dict[str, Binary]:
    """Gives each test binary by its source file."""
    command = [*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics"]
    built = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE)
    if built.returncode != 0:
        sys.exit(built.returncode)
    binaries = {}
    for message in map(json.loads, built.stdout.splitlines()):
        if message.get("executable") and message["profile"]["test"]:
            source = Path(message["target"]["src_path"]).relative_to(ROOT)
            binaries[str(source)] = Binary(message["executable"], Path(message["manifest_path"]).parent)
    return binaries


def long_tests(binaries: dict[str, Binary]) -> list[str]:
    """Gives their names. Each must match one test, lest a test be left out of both tiers."""
    lines = (ROOT / "scripts/long-tests.txt").read_text().splitlines()
    names = [line for line in lines if line and not line.startswith("#")]
    listed = "\n".join(name for binary in binaries.values() for name in binary.tests())
    if astray := [name for name in names if listed.count(name) != 1]:
        sys.exit(f"error: scripts/long-tests.txt has names that match no test, or several: {astray}")
    return names


def is_long(test: str, long: list[str]) -> bool:
    return any(name in test for name in long)


def mounting_tests(binary: Binary, filters: list[str]) -> list[str]:
    """Gives those that `filters` choose, if they can run here."""
    chosen = [name for name in binary.tests(*filters, "--ignored") if name.startswith(MOUNTING_MODULES)]
    if chosen and subprocess.run(MOUNT, shell=True).returncode != 0:
        if os.environ.get("CI") == "true":
            sys.exit(f"error: no tmpfs can be mounted here, and CI may not leave out these tests: {chosen}")
        print("warning: no tmpfs can be mounted here, so these tests are not run:", *chosen, flush=True)
        return []
    return chosen


def end_to_end_tasks(binary: Binary, filters: list[str], options: list[str], long: list[str]) -> list[Task]:
    """Each test has its own process, since threads that share a memory map stall one another's proxies."""
    names, lifted = binary.tests(*filters, *options), mounting_tests(binary, filters)
    lifted += [GRAPHALYTICS_TEST] if GRAPHALYTICS else []

    def task(name: str) -> Task:
        is_crowded = name.startswith(CROWDED_TESTS)
        slots = MOST_SLOTS if name == MEASURING_TEST else MOST_SLOTS // 2 if is_crowded else 1
        lift = ["--ignored"] if name in lifted and not any("ignored" in word for word in options) else []
        return Task(name, [binary.path, *options, *lift, "--exact", name], binary.folder, slots)

    def order(task: Task) -> tuple[int, bool, int]:
        # The tests of one module want the same things, so the checksum spreads them over the run.
        return task.slots, not is_long(task.name, long), zlib.crc32(task.name.encode())

    return sorted(map(task, names), key=order)


def simulator_tasks(binary: Binary, arguments: list[str], long: list[str]) -> list[Task]:
    """The long runs start at once, each by itself, since one of them keeps a core busy for six minutes."""
    env = SUITE_THREADS | {"RAYON_NUM_THREADS": str(SUITE_SLOTS)}
    names = [name for name in binary.tests(*arguments) if is_long(name, long)]
    rest = [binary.path, *arguments, *(f"--skip={name}" for name in names)]
    singles = [Task(name, [binary.path, "--exact", name], binary.folder, 1, env) for name in names]
    return [*singles, Task(SIMULATOR, rest, binary.folder, SUITE_SLOTS, env)]


def python_task(words: list[str]) -> Task:
    names = " or ".join(word for word in words if word.isidentifier())
    side_by_side = [] if names else [f"--numprocesses={PYTHON_SLOTS}", "--dist=worksteal"]
    command = [str(PYTHON), "-m", "pytest", "--quiet", *side_by_side, "-k", names, PYTHON_TESTS]
    return Task(PYTHON_TESTS, command, ROOT, PYTHON_SLOTS if side_by_side else 1)


def chosen_tasks(tier: str | None, words: list[str]) -> list[Task]:
    """`words` go to every test binary."""
    binaries = build()
    long = long_tests(binaries)
    options = [word for word in words if word in RUN_OPTIONS]
    filters = [word for word in words if word not in RUN_OPTIONS]
    if tier == "--long":
        filters = long
    elif tier != "--all" and not words:
        filters = [f"--skip={name}" for name in long]

    modules = QUICK_MODULES if tier == "--quick" else []
    end_to_end = end_to_end_tasks(binaries.pop(END_TO_END), filters + modules, options, long)
    first = simulator_tasks(binaries.pop(SIMULATOR), filters + options, long)
    crates = [
        Task(source, [binary.path, *filters, *options], binary.folder, SUITE_SLOTS, SUITE_THREADS)
        for source, binary in sorted(binaries.items())
    ]
    if tier in (None, "--all"):
        first.append(python_task(words))
        examples = [*CARGO_TEST, "--doc", "--", *words]
        crates.append(Task("the examples in crates/*/src/", examples, ROOT, SUITE_SLOTS, SUITE_THREADS))
    if tier == "--all":
        first.append(Task("tests/operations", ["scripts/test-operations", "--install"], ROOT, SUITE_SLOTS))
    lasting = sum(task.slots == 1 and is_long(task.name, long) for task in end_to_end)
    return [*first, *end_to_end[:lasting], *crates, *end_to_end[lasting:]]
