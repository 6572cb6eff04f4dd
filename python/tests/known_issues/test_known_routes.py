"""Open bugs of jobs with `--pairs`. Each has a page in journal/bugs."""

import random
from pathlib import Path
from typing import Any

import pytest
from cases import add_workers, is_running, log, promise_state, reach, start_cluster, submit, watch
from open_bugs import BrokenPromise, fails_on_request
from sites import Site, do, status
from sites import site as site

ROUTES = "sssp --input roads --pairs pairs.tsv"


def write_roads(side: int) -> list[str]:
    """Returns the lines of the edges."""
    do(f"lockstep generate road --side {side} --output roads")
    return [
        line for part in sorted(Path("roads").glob("*.tsv")) for line in part.read_text().splitlines()[5:]
    ]


def write_pairs(pairs: list[tuple[str, str]]) -> None:
    Path("pairs.tsv").write_text(
        "source\ttarget\n" + "".join(f"{ours}\t{theirs}\n" for ours, theirs in pairs)
    )


def route_on_copies(options: str) -> Any:
    """Returns the status of a job whose workers each have the whole graph, once it has a checkpoint."""
    ids, dice = [line.split()[0] for line in write_roads(1200)[::3000]], random.Random(1)
    write_pairs([(dice.choice(ids), dice.choice(ids)) for _ in range(1500)])
    submit(f"{ROUTES} --paths {options}")
    seen = reach(lambda it: is_running(it) and it["peer_checkpoint_superstep"])
    assert "fits each worker" in log()
    return seen


@fails_on_request("one-small-worker-fails-a-job-that-the-others-can-hold")
def test_a_small_worker_does_not_fail_a_job_whose_pairs_the_others_can_hold(site: Site) -> None:
    targets = [line.split()[1] for line in write_roads(700)[::4]]
    write_pairs([(targets[nth % 2], target) for nth, target in enumerate(targets)])
    start_cluster(site, "abc", "--memory 200MiB")
    add_workers(site, "d", "--memory 68MiB")
    submit(ROUTES)
    seen = watch()
    assert seen["state"] == "done" or "--memory" in seen["reason"], seen
    promise_state("done", seen)


@fails_on_request("small-spare-rolls-a-job-of-routes-back-again-and-again")
def test_a_small_spare_costs_no_rollback_when_a_member_leaves(site: Site) -> None:
    workers = start_cluster(site, "abcd", "--memory 300MiB")
    before = route_on_copies("--workers 4 --min-workers 2")
    add_workers(site, "e", "--memory 110MiB")
    workers["a"].terminate()
    workers["a"].wait()
    after = watch(lambda it: it["attempt"] > before["attempt"], 20)
    if after["attempt"] > before["attempt"]:
        raise BrokenPromise(f"the job is in attempt {after['attempt']}")


@fails_on_request("routes-that-copied-their-graph-pause-on-smaller-replacements")
def test_routes_go_on_with_a_divided_graph_on_smaller_replacements(site: Site) -> None:
    workers = start_cluster(site, "abcdefgh")
    route_on_copies("--workers 8")
    for worker in workers.values():
        worker.terminate()
    for worker in workers.values():
        worker.wait()
    reached = status("job")["superstep"]
    add_workers(site, "stuvwxyz", "--memory 112MiB")
    seen = watch(lambda it: is_running(it) and it["superstep"] > reached, 40)
    assert is_running(seen) or "memory" in seen["reason"], seen
    promise_state("running", seen)


@fails_on_request("slow-scratch-disk-breaks-sound-workers-in-a-job-of-pairs")
def test_a_slow_scratch_disk_breaks_no_other_worker(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    """The disk stalls for longer than an executor waits under the default failure timeout."""
    do(f"cc -shared -fPIC -o slow_disk.so {Path(__file__).with_name('slow_disk.c')} -ldl")
    write_roads(300)
    dice = random.Random(1)
    write_pairs([(str(dice.randrange(300**2)), str(dice.randrange(300**2))) for _ in range(4)])
    site.lead()
    with monkeypatch.context() as slow:
        slow.setenv("LD_PRELOAD", str(Path("slow_disk.so").absolute()))
        add_workers(site, "a")
    add_workers(site, "bcd")
    submit(f"{ROUTES} --strict --checkpoint-every 500")
    seen = watch(lambda _: "broke down" in log())
    if "broke down" in log():
        raise BrokenPromise(next(line for line in log().splitlines() if "broke down" in line))
    assert seen["state"] == "done", seen
