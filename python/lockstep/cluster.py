"""The two places where a job can run. In both, Ctrl-C cancels the job."""

import json
import secrets
import tempfile
import time
from contextlib import suppress
from typing import Any, Protocol

from .arguments import option_words
from .command import Command, call
from .errors import Error, JobError, UnavailableError
from .progress import Progress
from .storage import Scratch

POLL_SECONDS = 0.05
COMMIT_POLL_SECONDS = 0.5
ENDED = "done", "failed", "cancelled"


class Cluster(Protocol):
    def scratch(self) -> Scratch:
        """Names a new folder that this process and every worker can reach."""

    def run(
        self, words: list[str], job: str | None, progress: Progress, folders: list[Scratch]
    ) -> dict[str, Any]:
        """Takes the words of `lockstep run` or `prepare`, and gives the report of a job that is done.

        The job needs `folders`, which are kept from being removed for as long as it may be running.
        """


class LocalCluster:
    """Processes on this machine that last for one job. The command cancels the job as it is stopped."""

    def __init__(self, **resources: object) -> None:
        self._resources = option_words(resources)

    def scratch(self) -> Scratch:
        return Scratch(tempfile.mkdtemp(prefix="lockstep-"))

    def run(
        self, words: list[str], job: str | None, progress: Progress, folders: list[Scratch]
    ) -> dict[str, Any]:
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
        return Scratch(f"{self._store_url}/clients/lockstep-{secrets.token_hex(8)}", expires=True)

    def status(self) -> dict[str, Any]:
        try:
            return dict(json.loads(call("status", self._store, "--json")))
        except (JobError, json.JSONDecodeError) as error:
            raise UnavailableError(str(error)) from None

    def close(self) -> None:
        """Stops the processes that this object started. One that only found its cluster has none."""

    def run(
        self, words: list[str], job: str | None, progress: Progress, folders: list[Scratch]
    ) -> dict[str, Any]:
        # A random name is this call's alone. One that the caller chose is so only once it has been accepted.
        is_own_name, job = not job, job or f"job-{secrets.token_hex(6)}"
        verb, words = words[0], [*words[1:], self._store, f"--job-id={job}"]
        # Either command prints the job's id when it is accepted. `prepare` then follows the job by itself.
        submit = Command("submit", *words) if verb == "run" else Command(verb, *words, report=True)
        # An id may start with a dash, so it comes after `--`.
        with submit, Command("wait", self._store, "--", job, report=True) as wait:
            is_over = False
            try:
                for folder in folders:
                    folder.keep()
                submit.start()
                progress.show(f"submitting job {job}", None)
                if not submit.finish(progress):
                    raise JobError(f"the lockstep command ended early, as it submitted job {job}")
                if verb == "run":
                    wait.finish(progress)
                is_over = True
                return (wait if verb == "run" else submit).report()
            except KeyboardInterrupt as interruption:
                progress.note(f"cancelling job {job}; Ctrl-C again leaves it running")
                is_over = self._cancel(job, submit, is_own_name)
                if not is_over:
                    interruption.add_note(f"Job {job} may still be running.")
                raise
            except BaseException as error:
                # This may be SIGTERM, which Ray turns into SystemExit. The job must keep its checkpoints.
                report = error.report if isinstance(error, JobError) else None
                is_over = report["state"] in ENDED if report else _is_refused(submit)
                if not (is_over or submit.complaint):
                    error.add_note(f"Job {job} may still be running.")
                raise
            finally:
                for folder in folders if is_over else ():
                    folder.release()

    def _cancel(self, job: str, submit: Command, is_own_name: bool) -> bool:
        """Cancels the job if it is this call's, and tells whether that is now sure not to be running."""
        while not (submit.has_printed() or submit.has_ended()):
            time.sleep(POLL_SECONDS)
        if not submit.has_printed():
            with suppress(Error):
                if submit.has_started() and not submit.complaint:
                    submit.finish()
            if _is_refused(submit) or not is_own_name:
                return _is_refused(submit)
        try:
            while not self._try_to_cancel(job):
                time.sleep(COMMIT_POLL_SECONDS)
        except Error as error:
            return "too late to cancel" in str(error)
        return True

    def _try_to_cancel(self, job: str) -> bool:
        """Tells whether the job has ended. A committed one needs its folders until then, and may reopen."""
        try:
            call("cancel", self._store, "--", job)
        except Error as error:
            if "its output is committed" not in str(error):
                raise
            return json.loads(call("status", self._store, "--json", "--", job))["state"] in ENDED
        return True


def _is_refused(submit: Command) -> bool:
    """Whether the command has surely started no job. When it cannot tell, it advises to submit again."""
    if not submit.has_started():
        return True
    return bool(submit.complaint) and not submit.has_printed() and "submit again with" not in submit.complaint
