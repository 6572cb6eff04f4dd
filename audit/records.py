"""A record as the checker sees it: one cluster's events, and each job's among them."""

import collections
import gzip
import itertools
import json
import math
import re

SUCCESS = "_SUCCESS"
ENDED = {"done", "failed", "cancelled"}
WORKING = {"loading", "running", "writing"}
SHARED_KINDS = ["fault", "settings", "executors"]
# A fault that has been undone can still be the reason for a verdict: three failure timeouts, and a margin.
VERDICT_TIMEOUTS = 4
DEFAULT_FAILURE_TIMEOUT_SECONDS = 5
# A job that was queued this shortly before its coordinators stopped may have started unseen.
UNSEEN_START_SECONDS = 1


class Events:
    def __init__(self, events):
        self.events, self.by_kind = sorted(events, key=lambda event: event["at"]), {}
        for event in self.events:
            self.by_kind.setdefault(event["kind"], []).append(event)

    def of(self, kind):
        return self.by_kind.get(kind, [])

    def last(self, kind):
        return (self.of(kind) or [{}])[-1]

    def changes(self, kind):
        return itertools.pairwise(self.of(kind))

    def failure_timeout_seconds(self):
        return self.last("settings").get("failure_timeout_seconds", DEFAULT_FAILURE_TIMEOUT_SECONDS)

    def faults_in(self, start, end, lasting_seconds=None):
        if lasting_seconds is None:
            lasting_seconds = VERDICT_TIMEOUTS * self.failure_timeout_seconds()
        return [it for it in self.of("fault") if it["at"] <= end and start <= it["until"] + lasting_seconds]


def takes_back(restore, event):
    """A restore of the store takes back what was shown since its copy was made, and nothing earlier."""
    is_between = restore["back_to"] <= event["at"] and event.get("asked", event["at"]) <= restore["until"]
    return is_between and event["kind"] in ["status", "http", "saved"]


class Job(Events):
    """One job's events, with its cluster's faults, settings and executors. Every status has its workers."""

    def __init__(self, name, events):
        super().__init__(events)
        self.name, workers = name, []
        for status in self.of("status"):
            workers = status.setdefault("workers", workers)
        self.statuses_ever_shown = self.of("status")
        restores = [it for it in self.of("fault") if "back_to" in it]
        super().__init__(it for it in self.events if not any(takes_back(fault, it) for fault in restores))

    def status_at(self, moment):
        return next((status for status in reversed(self.of("status")) if status["at"] <= moment), {})

    def submitted_at(self) -> float | None:
        """Returns the time from which its history counts, if `wait` gave a report."""
        return self.last("wait").get("report", {}).get("submitted_unix_seconds")

    def history(self):
        """Returns its rollbacks and moves, or None if it had no history when the recorder asked."""
        return next((it["events"] for it in self.of("history") if "events" in it), None)

    def preemptions(self):
        """Returns each attempt that ended to make room for another job, with that job's name."""
        # A rollback has the number of the attempt that follows. The statuses serve if the history is gone.
        ends = [(it["attempt"] - 1, it) for it in self.history() or [] if it["kind"] == "rollback"]
        ends += [(it["attempt"], it) for it in self.of("status") if it["state"] == "paused"]
        return {
            (attempt, name)
            for attempt, event in ends
            for name in re.findall(r"^the job makes room for job ([^\s;]+)", event.get("reason") or "")
        }

    def upgrades(self):
        """Returns the upgrades of the cluster that came after its first submission."""
        submitted = min((it.get("asked", 0) for it in self.of("submit")), default=math.inf)
        return [it for it in self.of("fault") if it["what"] == "upgrade" and it["until"] > submitted]

    def requeued_at(self) -> float:
        """Returns when an upgrade found it started and unfinished, or infinity if none did."""
        ends = [it["at"] for it in self.statuses_ever_shown if it["state"] in ENDED]
        ended = min([*ends, self.last("wait").get("report", {}).get("ended_unix_seconds") or math.inf])
        for upgrade in self.upgrades():
            shown = [it for it in self.statuses_ever_shown if it["at"] <= upgrade["until"]]
            was_watched = any(it["at"] < upgrade["at"] - UNSEEN_START_SECONDS for it in shown)
            if ended > upgrade["at"] and not (was_watched and all(it["state"] == "queued" for it in shown)):
                return upgrade["at"]
        return math.inf

    def was_damaged(self, by):
        """If so, a checkpoint may give way to the one before."""
        return any(fault.get("damaged") == self.name and fault["at"] <= by for fault in self.of("fault"))

    def hits(self):
        """The faults that came while it had workers, to one of those, to a coordinator or to the store."""
        ended = self.last("wait").get("report", {}).get("ended_unix_seconds") or math.inf

        def is_hit(fault):
            status = self.status_at(fault["at"])
            if not status or status["state"] in ENDED or not status["workers"] or fault["at"] > ended:
                return False
            touched = fault.get("touched", fault["workers"])
            return fault["job"] or fault.get("is_wide") or set(touched) & set(status["workers"])

        return list(filter(is_hit, self.of("fault")))


class Cluster(Events):
    def __init__(self, name, events):
        super().__init__(events)
        by_job = collections.defaultdict(list)
        for event in self.events:
            by_job[event.setdefault("job", None)].append(event)
        shared = [event for event in by_job.pop(None, []) if event["kind"] in SHARED_KINDS]
        self.name, self.jobs = name, {job: Job(job, its + shared) for job, its in by_job.items()}


def brief(status):
    return json.dumps({**status, "workers": len(status.get("workers", [])), "machines": None})


def read(paths):
    """A folder holds one cluster's record. The files that are named are together another's."""

    def events(files):
        for file in files:
            with (gzip.open if file.suffix == ".gz" else open)(file, "rt") as lines:
                yield from map(json.loads, lines)

    groups = {str(path): sorted(path.rglob("*.jsonl*")) for path in paths if path.is_dir()}
    if files := [path for path in paths if not path.is_dir()]:
        groups[str(files[0])] = files
    return [Cluster(name, events(its)) for name, its in groups.items()]
