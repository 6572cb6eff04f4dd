"""The two places where a job can run. In both, an exception such as Ctrl-C's cancels the job."""

import json
import secrets
import tempfile
import time
from contextlib import ExitStack
from typing import Any, Protocol

from .arguments import option_words
from .command import Command, call
from .errors import Error, JobError, UnavailableError
from .progress import Progress
from .storage import Scratch

CANCEL_RETRY_SECONDS = 0.05


class Cluster(Protocol):
    def scratch(self) -> Scratch:
        """Names a new folder that this process and every worker can reach."""

    def run(self, words: list[str], job: str | None, progress: Progress) -> dict[str, Any]:
        """Takes the words of `lockstep run` or `prepare`, and gives the report of a job that is done."""


class LocalCluster:
    """Processes on this machine that last for one job. The command cancels the job as it is stopped."""

    def __init__(self, **resources: object) -> None:
        self._resources = option_words(resources)

    def scratch(self) -> Scratch:
        return Scratch(tempfile.mkdtemp(prefix="lockstep-"))

    def run(self, words: list[str], job: str | None, progress: Progress) -> dict[str, Any]:
        with Command(*words, *option_words({"job_id": job}), *self._resources, report=True) as command:
            command.finish(progress)
            return command.report()


class RunningCluster:
    """The cluster of a store."""

    def __init__(self, store_url: str) -> None:
        self._store_url = store_url
        self._store = f"--store={store_url}"

    def scratch(self) -> Scratch:
        # By this form of name, the cluster's retention knows what a killed client has left.
        return Scratch(f"{self._store_url}/clients/{secrets.token_hex(8)}")

    def status(self) -> dict[str, Any]:
        try:
            return dict(json.loads(call("status", self._store, "--json")))
        except JobError as error:
            raise UnavailableError(str(error)) from None

    def close(self) -> None:
        """Stops the processes that this object started. One that only found its cluster has none."""

    def run(self, words: list[str], job: str | None, progress: Progress) -> dict[str, Any]:
        # Named here, the job can be cancelled even while it is being submitted.
        job = job or f"job-{secrets.token_hex(6)}"
        verb, words = words[0], [*words[1:], self._store, f"--job-id={job}"]
        with ExitStack() as commands:
            command = commands.enter_context(
                Command("submit", *words) if verb == "run" else Command(verb, *words, report=True)
            )
            try:
                progress.show(f"submitting job {job}", None)
                command.finish(progress)
                if verb == "run":
                    command = commands.enter_context(Command("wait", job, self._store, report=True))
                    command.finish(progress)
            except Error:
                raise
            except BaseException as interruption:
                progress.note(f"cancelling job {job}; Ctrl-C again leaves it running")
                try:
                    self._cancel(job, command)
                except UnavailableError as error:
                    interruption.add_note(f"Job {job} may still be running: {error}")
                raise
            return command.report()

    def _cancel(self, job: str, command: Command) -> None:
        """A refusal is final only if `command` had ended: until then, the submission may be on its way."""
        while True:
            is_last_try = command.has_ended()
            try:
                call("cancel", job, self._store)
                return
            except JobError:
                if is_last_try:
                    return
            time.sleep(CANCEL_RETRY_SECONDS)
