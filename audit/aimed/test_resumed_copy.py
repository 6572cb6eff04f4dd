"""Cancelling, in an adopted copy, a job that the original has finished."""

import json
import subprocess
import time
from contextlib import ExitStack

import pytest


def do(line: str) -> bytes:
    return subprocess.check_output(line.split(), timeout=60)


@pytest.mark.parametrize("resumes", [False, True])
def test_a_job_that_the_original_has_finished_is_done_although_it_is_cancelled(resumes: bool) -> None:
    def start(words: str) -> subprocess.Popen[bytes]:
        process = stack.enter_context(subprocess.Popen(["lockstep", *words.split()]))
        stack.callback(process.kill)
        return process

    with ExitStack() as stack:
        leader = start("coordinator --store store")
        do("lockstep submit wcc --input generated:chain?length=9 --output out --job-id job --store store")
        leader.terminate()
        leader.wait()
        do("cp -a store copy")
        do("lockstep store adopt --store copy")
        start("coordinator --store copy")
        if resumes:
            do("lockstep resume job --store copy")
            time.sleep(1)
        start("coordinator --store store")
        start("worker --store store --threads 1")
        do("lockstep wait job --store store")
        subprocess.run(["lockstep", "cancel", "job", "--store=copy"], timeout=60)
        subprocess.run(["lockstep", "wait", "job", "--store=copy"], timeout=60)
        state = json.loads(do("lockstep status job --json --store copy"))["state"]
    assert state == "done"
