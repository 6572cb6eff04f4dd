"""Readers that take `_SUCCESS` away as soon as it appears."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import TIMEOUT_SECONDS, Rig, succeed

# A reader that polls closely comes before the leader's next listing in most jobs.
JOBS = 40


def marked_outputs(rig: Rig) -> Iterator[Path]:
    """Runs one job after another, and yields each output at the moment when it has its marker."""
    Path("edges.tsv").write_text("src\tdst\n1\t2\n2\t3\n")
    with ThreadPoolExecutor(1) as pool:
        for _ in range(JOBS):
            job, deadline = rig.next_job(), time.monotonic() + TIMEOUT_SECONDS
            submission = pool.submit(succeed, rig.submission("wcc --input edges.tsv", job))
            while not Path(job, "_SUCCESS").exists():
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{job} has no marker")
            yield Path(job)
            submission.result()


def test_p29_a_reader_that_renames_the_marker_keeps_the_parts(rig: Rig) -> None:
    for output in marked_outputs(rig):
        (output / "_SUCCESS").rename(output / "_PROCESSING")
        status = rig.until(output.name)
        assert list(output.glob("part-*")), f"the answer has been deleted: {status['reason']}"
        assert status["state"] == "done"


def test_p29_an_output_that_a_reader_has_moved_away_is_not_published_again(rig: Rig) -> None:
    for output in marked_outputs(rig):
        output.rename(f"{output}.taken")
        assert_done_or_told_of_the_reader(rig, output)
        assert not list(output.glob("*")), "the answer has been published twice"


def test_p29_a_reader_that_takes_a_part_too_early_keeps_the_others(rig: Rig) -> None:
    for output in marked_outputs(rig):
        taken, *others = sorted(output.glob("part-*"))
        taken.unlink()
        assert_done_or_told_of_the_reader(rig, output)
        assert sorted(output.glob("part-*")) == others


def assert_done_or_told_of_the_reader(rig: Rig, output: Path) -> None:
    status = rig.until(output.name)
    assert status["state"] == "done" or "move parts only once the job is done" in status["reason"]
