"""Pythons that run a job, to be interrupted by real signals."""

import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

# Python ignores Ctrl-C if it was started in the background, as these tests may be.
PRELUDE = "import lockstep, signal, sys; signal.signal(signal.SIGINT, signal.default_int_handler)"
ENDLESS = "pagerank([(1, 2), (2, 1)], iterations=10**9, workers=2, job_id='endless', progress=True)"


@contextmanager
def endless_job(client="lockstep"):
    """It leads a process group, as a shell's foreground job does, and outlives the interruption."""
    script = f"{PRELUDE}\ntry: {client}.{ENDLESS}\nexcept KeyboardInterrupt: print('interrupted'); input()"
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-uc", script], text=True, process_group=0, **pipes) as python:
        try:
            yield python
        finally:
            python.kill()


def await_progress(python, text):
    shown = b""
    while text.encode() not in shown:
        more = os.read(python.stderr.fileno(), 4096)
        assert more, shown
        shown += more


def interrupt(python, temporary):
    """Presses Ctrl-C, and checks that nothing is left by the time that the call raises."""
    os.killpg(python.pid, signal.SIGINT)
    assert python.stdout.readline() == "interrupted\n"
    assert not any(temporary.iterdir())
    # The process that removes a local cluster's folder has done so, but may still be exiting.
    wait_until(lambda: processes_using(temporary) == [python.pid])


def processes_using(temporary):
    found = []
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with suppress(OSError):
            if f"TMPDIR={temporary}\0".encode() in environment.read_bytes():
                found.append(int(environment.parent.name))
    return found


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "it did not happen in a minute"
        time.sleep(0.02)
