"""One run of the `lockstep` command, which has ended by the time that its `with` block has.

The command has a session of its own, so Ctrl-C reaches only Python, which decides what it means. It takes
the end of its standard input for Ctrl-C (crates/lockstep/src/driven.rs), so it stops if Python is killed.
"""

import json
import os
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path
from typing import IO, Any, Self, cast

from .errors import Error, JobError, UnavailableError, UsageError
from .progress import Progress

WRONG_USAGE = 2


class Command:
    def __init__(self, *words: str, report: bool = False) -> None:
        self._folder = tempfile.TemporaryDirectory(prefix="lockstep-")
        self._stdout, self._report = Path(self._folder.name, "stdout"), Path(self._folder.name, "report")
        with self._stdout.open("wb") as stdout:
            self._process = subprocess.Popen(
                [executable(), *words, *([f"--report={self._report}"] if report else [])],
                stdin=subprocess.PIPE,
                stdout=stdout,
                stderr=subprocess.PIPE,
                encoding="utf-8",
                errors="replace",
                env={"LOCKSTEP_PYTHON": sys.executable, **os.environ, "LOCKSTEP_DRIVEN": "1"},
                start_new_session=True,
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._folder, self._process:
            try:
                # This closes standard input, and waits until the last process has let go of standard error.
                self._process.communicate()
            finally:
                # After a second Ctrl-C. The kernel then kills the command's children.
                self._process.kill()
                self._process.wait()

    def has_ended(self) -> bool:
        return self._process.poll() is not None

    def finish(self, progress: Progress | None = None) -> str:
        """Gives the command's standard output, or raises its error."""
        complaint = self._follow(progress or Progress(False))
        code = self._process.wait()
        if code == 0:
            return self._stdout.read_text()
        if code == WRONG_USAGE:
            raise UsageError(complaint)
        if complaint.startswith("no coordinator answers"):
            raise UnavailableError(complaint)
        raise JobError(
            complaint or f"the lockstep command ended with status {code}",
            self.report() if self._report.exists() else None,
        )

    def report(self) -> dict[str, Any]:
        return dict(json.loads(self._report.read_text()))

    def _follow(self, progress: Progress) -> str:
        """Reads standard error to its end, and gives the error that it ends with, if any."""
        complaint = ""
        try:
            for line in cast(IO[str], self._process.stderr):
                if line.startswith('{"progress":'):
                    progress.show(**json.loads(line)["progress"])
                elif complaint or line.startswith("error: "):
                    complaint += line
                else:
                    progress.note(line.rstrip("\n"))
        finally:
            progress.erase()
        for advice_for_a_shell in "\nUsage:", "\nFor more information":
            complaint = complaint.partition(advice_for_a_shell)[0]
        return complaint.removeprefix("error: ").strip()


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
