"""Others link or rename an output's files between two calls of the leader."""

import shutil
from pathlib import Path

import pytest
from rig import BINARY, HTTP_ADDRESS, Rig, eventually, system

pytestmark = pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the slow disk")

OUTPUT = Path("job1")
MARKER, PART = OUTPUT / "_SUCCESS", OUTPUT / "part-00000.parquet"
LOCK = OUTPUT / "_BUSY"
LOOK_BEGINS, LOOK_HAS_FOUND = "statx", "stx_mask"


def await_call(rig: Rig, word: str) -> None:
    """Waits until the trace has this word after the marker's link, or the job has ended."""
    rig.until(OUTPUT.name, lambda _: word in Path("calls").read_text().partition("linkat")[2])


def await_file(rig: Rig, file: Path) -> None:
    """Runs a job until the file appears. The coordinator takes two seconds to link it or look at it."""
    # The coordinator names the file by a descriptor of the output's parent.
    paths = " ".join(f"-P /proc/self/fd/{descriptor}/{file}" for descriptor in range(128))
    rig.add(
        "c0",
        f"-f --seccomp-bpf -o calls {paths} -e trace=linkat,statx -e inject=linkat:delay_exit=2s "
        f"-e inject=statx:delay_enter=1s:delay_exit=1s {BINARY} coordinator --http {HTTP_ADDRESS}",
        binary="strace",
    )
    rig.form(2).submit("wcc --input generated:chain?length=99")
    eventually(file.exists)


def test_p5_a_backup_by_hard_links_does_not_pass_for_the_marker() -> None:
    with Rig() as rig:
        await_file(rig, PART)
        system(f"cp -al .{OUTPUT}.lockstep backup")
        (OUTPUT / ".DS_Store").touch()
        status = rig.until(OUTPUT.name)
        assert MARKER.exists(), f"the job is {status['state']}"


def test_p29_a_reader_that_takes_a_part_and_then_the_marker_does_not_get_it_again() -> None:
    with Rig() as rig:
        await_file(rig, MARKER)
        PART.rename("taken")
        await_call(rig, LOOK_HAS_FOUND)
        MARKER.rename("marker")
        status = rig.until(OUTPUT.name)
        assert not PART.exists(), "the part has been published twice"
        assert "move parts only once the job is done" in status["reason"]


def test_p29_a_reader_that_takes_the_marker_twice_keeps_the_parts() -> None:
    with Rig() as rig:
        await_file(rig, MARKER)
        MARKER.rename(LOCK)
        await_call(rig, LOOK_BEGINS)
        LOCK.rename(MARKER)
        await_call(rig, LOOK_HAS_FOUND)
        MARKER.rename(LOCK)
        status = rig.until(OUTPUT.name)
        assert PART.exists(), f"the answer has been deleted: {status['reason']}"
