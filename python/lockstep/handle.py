"""A job on a running cluster that Python does not wait for until it is asked to."""

from collections.abc import Callable, Sequence
from typing import Any

from .cluster import ENDED, RunningCluster
from .errors import JobError
from .progress import Progress
from .result import Result, finished
from .storage import Scratch


class Job:
    """A job that a cluster has accepted. It runs on if this object is forgotten, or if Python ends.

    It stays the same job even if a retry takes its `id`.
    Its temporary files are removed once this object has seen its end, and otherwise its tables go with
    the cluster's retention.
    """

    def __init__(
        self,
        cluster: RunningCluster,
        id_and_key: str,
        tables: Sequence[Scratch] = (),
        output: Scratch | None = None,
        reword: Callable[[JobError], None] | None = None,
    ) -> None:
        self.id = id_and_key.partition("@")[0]
        self._id_and_key = id_and_key
        self._cluster, self._tables, self._output, self._reword = cluster, tables, output, reword
        self._result: Result | None = None
        self._has_ended = False

    def status(self) -> dict[str, Any]:
        """Returns the job's status now, as `lockstep status JOB --json` gives it."""
        status = self._cluster.status(self._id_and_key)
        self._note(status)
        return status

    def has_ended(self) -> bool:
        """Whether the job is done, has failed or was cancelled."""
        return self.status()["state"] in ENDED

    def wait(self, timeout: float | None = None, *, progress: bool | None = None) -> Result:
        """Returns the job's result, or raises `JobError`.

        It raises `TimeoutError` after `timeout` seconds. Neither that nor Ctrl-C cancels the job.
        """
        if self._result is not None:
            return self._result
        try:
            report = self._cluster.wait(self._id_and_key, Progress(progress), timeout)
        except JobError as error:
            if error.report:
                self._note(error.report)
            if self._reword:
                self._reword(error)
            raise
        self._note(report)
        self._result = finished(report["output"], report, self._output)
        return self._result

    def cancel(self) -> bool:
        """Returns once the job has ended, and tells whether it is cancelled. A committed one is not."""
        self._cluster.cancel(self._id_and_key)
        return bool(self.status()["state"] == "cancelled")

    def __repr__(self) -> str:
        return f"<lockstep.Job {self.id}>"

    def _note(self, status: dict[str, Any]) -> None:
        if self._has_ended or status["state"] not in ENDED:
            return
        self._has_ended = True
        for folder in filter(None, [*self._tables, self._output]):
            folder.release()
            if folder is not self._output or status["state"] != "done":
                folder.remove()
