"""Failures, sorted by what the caller does next."""

from typing import Any


class Error(Exception):
    """The base of all that Lockstep raises."""


class UsageError(Error, ValueError):
    """The call makes no sense, and no job was started. Change the call."""


class UnavailableError(Error):
    """No coordinator or store answers. Check the URL and the credentials, or try again later."""


class JobError(Error):
    """The job was refused, failed, or was cancelled by someone else. The message says what to change.

    `report` is the job's last status, or None if a running cluster refused it.
    """

    def __init__(self, message: str, report: dict[str, Any] | None = None) -> None:
        super().__init__(message)
        self.report = report


class QueueFullError(JobError):
    """The cluster's queue has no room, and no job was started. Try later, or pass `wait_for_room=`."""


class IdTakenError(JobError):
    """Another job has the `job_id`, and no job was started."""


class CommittedError(JobError):
    """The job cannot be cancelled, since its output is committed."""
