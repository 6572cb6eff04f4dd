"""What the tests of operations share."""

import json
import re
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def lockstep(*words) -> str:
    """Runs a command that must succeed, and gives its standard output."""
    return subprocess.check_output(["lockstep", *map(str, words)], text=True, timeout=120)


def status(store, *job) -> dict:
    return json.loads(lockstep("status", *job, "--store", store, "--json"))


def eventually(what: str, look, timeout_seconds: float = 90):
    """Gives the first true value of `look()`."""
    deadline = time.monotonic() + timeout_seconds
    while not (found := look()):
        assert time.monotonic() < deadline, f"waited {timeout_seconds} s in vain until {what}"
        time.sleep(0.05)
    return found


def examples_in(page: str, heading: str, language: str) -> list[str]:
    """The blocks of code under one heading of a page."""
    section = re.search(rf"^##+ {heading}\n(.*?)(?=^##|\Z)", (ROOT / page).read_text(), re.S | re.M)
    return re.findall(rf"^```{language}\n(.*?)^```", section[1], re.S | re.M)
