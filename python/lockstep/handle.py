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
    Its tables are removed once this object has seen its end, and a temporary output goes with the `Result`
    of `wait`. All else is left to the cluster's retention, and so is the output of a job that was pickled.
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
        if self._output:
            self._output.release()
        self._result = finished(report["output"], report, self._output)
        return self._result

    def cancel(self) -> bool:
        """Returns once the job has ended, and tells whether it is cancelled. A committed one is not."""
        self._cluster.cancel(self._id_and_key)
        return bool(self.status()["state"] == "cancelled")

    def __reduce__(self) -> tuple[Any, ...]:
        """The copy may want the result at any time, so this object no longer removes it."""
        self._output = None
        return Job, (RunningCluster(self._cluster.store_url), self._id_and_key), {"_result": self._result}

    def __repr__(self) -> str:
        return f"<lockstep.Job {self.id}>"

    def _note(self, status: dict[str, Any]) -> None:
        if self._has_ended or status["state"] not in ENDED:
            return
        self._has_ended = True
        for folder in filter(None, [*self._tables, self._output]):
            if folder is not self._output or status["state"] != "done":
                folder.release()
                folder.remove()
