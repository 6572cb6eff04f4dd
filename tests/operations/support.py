"""What the tests of operations share."""

import json
import subprocess
import time


def lockstep(*words) -> str:
    """Runs a command that must succeed, and gives its standard output."""
    return subprocess.check_output(["lockstep", *map(str, words)], text=True, timeout=120)


def status(store, *job) -> dict:
    return json.loads(lockstep("status", *job, "--store", store, "--json"))


def eventually(what: str, look, patience_seconds: float = 90):
    """Gives the first true value of `look()`."""
    deadline = time.monotonic() + patience_seconds
    while not (found := look()):
        assert time.monotonic() < deadline, f"waited {patience_seconds} s in vain until {what}"
        time.sleep(0.05)
    return found
