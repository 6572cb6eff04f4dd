"""One run of the `lockstep` command, which has ended by the time that its `with` block has.

The command has a session of its own, so Ctrl-C reaches only Python, which decides what it means. It takes
the end of its standard input for Ctrl-C (crates/lockstep/src/driven.rs), so it stops if Python is killed.
"""

import errno
import json
import os
import shutil
import signal
import subprocess
import sys
import sysconfig
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any, Self, cast

from . import children
from .errors import (
    CommittedError,
    Error,
    IdTakenError,
    JobError,
    QueueFullError,
    UnavailableError,
    UsageError,
)
from .progress import Progress

WRONG_USAGE = 2
ERROR_OF_CODE = {"queue-full": QueueFullError, "id-taken": IdTakenError, "committed": CommittedError}


class Command:
    """It starts in `start` or `finish`, so that no Ctrl-C can come between its start and its `with` block."""

    def __init__(self, *words: str, report: bool = False, timeout: float | None = None) -> None:
        self._timeout = timeout
        self._folder = tempfile.TemporaryDirectory(prefix="lockstep-")
        self._stdout, self._report = Path(self._folder.name, "stdout"), Path(self._folder.name, "report")
        self._words = list(words)
        if report:
            self._words.insert(words.index("--") if "--" in words else len(words), f"--report={self._report}")
        self._has_report = report
        self._process: subprocess.Popen[str] | None = None
        self.complaint = ""
        """The error that the command itself has ended with, once that has been read."""
        self.code = ""
        """That error's code, by which alone anything is decided."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._folder:
            if self._process is None:
                return
            with self._process:
                try:
                    # This closes standard input, and waits until every process has let go of standard error.
                    self._process.communicate()
                finally:
                    # After a second Ctrl-C. The kernel then kills the command's children.
                    self._process.kill()
                    self._process.wait()

    def has_started(self) -> bool:
        return self._process is not None

    def has_ended(self) -> bool:
        return self._process is None or self._process.poll() is not None

    def printed(self) -> str:
        """Returns the standard output so far, without the end of its last line."""
        return "" if self._process is None else self._stdout.read_text().rstrip("\n")

    def finish(self, progress: Progress | None = None) -> str:
        """Gives the command's standard output, or raises its error."""
        process = self._process or self.start()
        with _killed_after(self._timeout, process):
            self.complaint, self.code = _follow(process, progress or Progress(False))
            complaint, status = self.complaint, process.wait()
        report = self.report() if self._report.exists() and self._report.stat().st_size else None
        # In a process that ignores SIGCHLD every status is 0, so success needs other evidence.
        is_done = report is not None and report["state"] == "done" and report["reason"] is None
        if status == 0 and (is_done if self._has_report else not complaint):
            return self._stdout.read_text()
        if status == WRONG_USAGE:
            raise UsageError(complaint)
        if self.code in ("unavailable", "unconfirmed"):
            raise UnavailableError(complaint)
        kind = ERROR_OF_CODE.get(self.code, JobError)
        raise kind(complaint or f"the lockstep command ended early, with status {status}", report)

    def report(self) -> dict[str, Any]:
        return dict(json.loads(self._report.read_text()))

    def start(self) -> "subprocess.Popen[str]":
        if any("\0" in word for word in self._words):
            raise UsageError("an option cannot hold the character NUL")
        try:
            with self._stdout.open("wb") as stdout, _ctrl_c_held_back():
                self._process = children.start(
                    [executable(), *self._words],
                    stdout=stdout,
                    encoding="utf-8",
                    errors="replace",
                    env={"LOCKSTEP_PYTHON": sys.executable, **os.environ, "LOCKSTEP_DRIVEN": "1"},
                )
        except OSError as error:
            if error.errno != errno.E2BIG:
                raise Error(f"the lockstep command cannot be started: {error}") from error
            raise UsageError(
                f"the job's {len(self._words):,} options and ids do not fit on a command line; name fewer "
                "vertices, or give a program of your own its sources as `initial`"
            ) from None
        return self._process


@contextmanager
def _ctrl_c_held_back() -> Iterator[None]:
    """Blocking the signal would not do, since another thread could take it and a child would inherit that."""
    handler = signal.getsignal(signal.SIGINT)
    if threading.current_thread() is not threading.main_thread() or not callable(handler):
        yield
        return
    frames = []
    signal.signal(signal.SIGINT, lambda _, frame: frames.append(frame))
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, handler)
        if frames:
            handler(signal.SIGINT, frames[0])


@contextmanager
def _killed_after(seconds: float | None, process: "subprocess.Popen[str]") -> Iterator[None]:
    """Raises `TimeoutError` if the block has lasted that long."""
    if seconds is None or seconds >= threading.TIMEOUT_MAX:
        yield
        return
    is_late = threading.Event()

    def kill() -> None:
        is_late.set()
        process.kill()

    timer = threading.Timer(seconds, kill)
    try:
        timer.start()
        yield
    finally:
        timer.cancel()
    if is_late.is_set():
        raise TimeoutError


def _follow(process: "subprocess.Popen[str]", progress: Progress) -> tuple[str, str]:
    """Reads standard error to its end, and gives the error that it ends with, if any, and its code."""
    complaint = code = ""
    try:
        for line in cast(IO[str], process.stderr):
            if line.startswith('{"progress":'):
                progress.show(**json.loads(line)["progress"])
            elif line.startswith('{"printed":'):
                progress.print(json.loads(line)["printed"])
            elif line.startswith('{"error":"'):
                code = line.split('"')[3]
            elif complaint or line.startswith("error: "):
                complaint += line
            else:
                progress.note(line.rstrip("\n"))
    finally:
        progress.erase()
    for advice_for_a_shell in "\nUsage:", "\nFor more information":
        complaint = complaint.partition(advice_for_a_shell)[0]
    return complaint.removeprefix("error: ").strip(), code


def call(*words: str) -> str:
    with Command(*words) as command:
        return command.finish()


def executable() -> str:
    """The command that was installed with this package, even if its environment is not activated."""
    schemes = sysconfig.get_default_scheme(), sysconfig.get_preferred_scheme("user")
    home = str(Path(__file__).parents[1])
    beside = [
        sysconfig.get_path("scripts", it) for it in schemes if sysconfig.get_path("platlib", it) == home
    ]
    found = shutil.which("lockstep", path=os.pathsep.join([*beside, *os.get_exec_path()]))
    if found is None:
        raise Error("the `lockstep` command is not on PATH; `pip install .` installs it with this package")
    return found
