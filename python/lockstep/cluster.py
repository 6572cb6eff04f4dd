"""The two places where a job can run. In both, Ctrl-C cancels the job."""

import json
import os
import secrets
import tempfile
import time
from contextlib import suppress
from typing import Any, NamedTuple, Protocol

from .arguments import option_words
from .command import Command, call
from .errors import CommittedError, Error, JobError, QueueFullError, UnavailableError
from .progress import Progress
from .storage import Scratch

POLL_SECONDS = 0.05
COMMIT_POLL_SECONDS = 0.5
ROOM_POLL_SECONDS = 1.0
LOOK_SECONDS = 5.0
"""Even a shorter wait may take this long to learn whether its job has already ended."""
ENDED = "done", "failed", "cancelled"


class Request(NamedTuple):
    """A job whose tables are where the workers can read them."""

    words: list[str]
    """Those of `lockstep run` or `prepare`."""
    job: str | None
    progress: Progress
    folders: list[Scratch]
    """The job needs these, so they are kept from being removed for as long as it may be running."""
    room_seconds: float
    """How long to wait for room in the queue."""


class Cluster(Protocol):
    def scratch(self) -> Scratch:
        """Names a new folder that this process and every worker can reach."""

    def run(self, request: Request) -> dict[str, Any]:
        """Returns the report of a job that is done."""


class LocalCluster:
    """Processes on this machine that last for one job. The command cancels the job as it is stopped."""

    def __init__(self, **resources: object) -> None:
        self._resources = option_words(resources)

    def scratch(self) -> Scratch:
        # The folder is private, so no job would read it through another user's link.
        return Scratch(os.path.realpath(tempfile.mkdtemp(prefix="lockstep-")))

    def run(self, request: Request) -> dict[str, Any]:
        words = [*request.words, *option_words({"job_id": request.job}), *self._resources]
        with Command(*words, report=True) as command:
            command.finish(request.progress)
            return command.report()


class RunningCluster:
    """The cluster of a store."""

    def __init__(self, store_url: str) -> None:
        self.store_url = store_url
        self._store = f"--store={store_url}"

    def scratch(self) -> Scratch:
        # By this form of name, the cluster's retention knows what a killed client has left.
        path = f"clients/lockstep-{secrets.token_hex(8)}"
        return Scratch(f"{self.store_url}/{path}", f"store:{path}")

    def status(self, job: str | None = None) -> dict[str, Any]:
        try:
            return dict(json.loads(call("status", self._store, "--json", "--", *filter(None, [job]))))
        except (JobError, json.JSONDecodeError) as error:
            raise (error if job and isinstance(error, JobError) else UnavailableError(str(error))) from None

    def close(self) -> None:
        """Stops the processes that this object started. One that only found its cluster has none."""

    def run(self, request: Request) -> dict[str, Any]:
        return self._with_room(request, follows=True)

    def submit(self, request: Request) -> str:
        """Returns `ID@KEY` of a job that the cluster has accepted. Its folders are still kept."""
        return str(self._with_room(request, follows=False)["job"])

    def wait(self, job: str, progress: Progress, timeout: float | None = None) -> dict[str, Any]:
        """Returns the report of a job that is done. Ctrl-C and `TimeoutError` leave the job running."""
        with suppress(TimeoutError), self._wait_command(job, timeout) as wait:
            wait.finish(progress)
            return wait.report()
        assert timeout is not None
        if timeout < LOOK_SECONDS and self._is_seen_to_have_ended(job, LOOK_SECONDS - max(timeout, 0)):
            return self.wait(job, progress, LOOK_SECONDS)
        raise TimeoutError(f"job {job} has not ended after {timeout} s")

    def cancel(self, job: str) -> None:
        """Returns once the job has ended. One that is committed runs to its end."""
        while not self._try_to_cancel(job):
            time.sleep(COMMIT_POLL_SECONDS)

    def _is_seen_to_have_ended(self, job: str, timeout: float) -> bool:
        status = Command("status", self._store, "--json", "--", job, timeout=timeout)
        with suppress(TimeoutError, UnavailableError), status:
            return json.loads(status.finish())["state"] in ENDED
        return False

    def _wait_command(self, job: str, timeout: float | None = None) -> Command:
        # An id may start with a dash, so it comes after `--`.
        return Command("wait", self._store, "--", job, report=True, timeout=timeout)

    def _with_room(self, request: Request, *, follows: bool) -> dict[str, Any]:
        job, deadline = request.job or f"job-{secrets.token_hex(6)}", time.monotonic() + request.room_seconds
        while True:
            try:
                return self._try_once(request, job, follows)
            except QueueFullError:
                if (seconds_left := deadline - time.monotonic()) <= 0:
                    raise
            request.progress.show(f"job {job} waits for room in the queue", None)
            time.sleep(min(ROOM_POLL_SECONDS, seconds_left))

    def _try_once(self, request: Request, job: str, follows: bool) -> dict[str, Any]:
        words, progress, folders = request.words, request.progress, request.folders
        # A random name is this call's alone. One that the caller chose is so only once it has been accepted.
        is_own_name = not request.job
        verb, words = words[0], [*words[1:], self._store, f"--job-id={job}"]
        # Either command prints the job's id and key when it is accepted. `prepare` then follows it by itself.
        submit = Command("submit", *words) if verb == "run" else Command(verb, *words, report=True)
        with submit:
            is_over = False
            try:
                for folder in folders:
                    folder.keep()
                submit.start()
                progress.show(f"submitting job {job}", None)
                if not submit.finish(progress):
                    raise JobError(f"the lockstep command ended early, as it submitted job {job}")
                if not follows:
                    return {"job": submit.printed()}
                last = self.wait(submit.printed(), progress) if verb == "run" else submit.report()
                is_over = True
                return last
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
        while not (submit.printed() or submit.has_ended()):
            time.sleep(POLL_SECONDS)
        if not submit.printed():
            with suppress(Error):
                if submit.has_started() and not submit.complaint:
                    submit.finish()
            if _is_refused(submit) or not is_own_name:
                return _is_refused(submit)
        try:
            self.cancel(submit.printed() or job)
        except Error:
            return False
        return True

    def _try_to_cancel(self, job: str) -> bool:
        """Tells whether the job has ended. A committed one needs its folders until then, and may reopen."""
        try:
            call("cancel", self._store, "--", job)
        except CommittedError:
            return self.status(job)["state"] in ENDED
        except JobError:
            if self.status(job)["state"] not in ENDED:
                raise
        return True


def _is_refused(submit: Command) -> bool:
    """Whether the command has surely started no job."""
    if not submit.has_started():
        return True
    return bool(submit.complaint) and not submit.printed() and submit.code != "unconfirmed"
