"""Aims faults at running jobs, one on a machine at a time, and logs them. It never sees the record."""

import contextlib
import threading
import time
from dataclasses import dataclass

import storage
from client import now

PHASES = ["loading", "running", "running", "running", "running", "recovering", "writing"]
AIM_SECONDS, LONG_AIM_SECONDS = 1, 15
# A fault that lasts is undone after this many failure timeouts, even if its job has not ended.
LASTING_TIMEOUTS = 24


@dataclass
class Aim:
    job: str
    leader: str
    members: list
    is_lasting: bool = False


class Busy(Exception):
    """A fault wanted a machine that another has."""


class Dealer:
    def __init__(self, cluster, log, theme):
        self.cluster, self.log, self.theme, self.seen_uploads = cluster, log, theme, set()
        self.busy, self.lock = set(), threading.Lock()

    def look(self):
        cluster = self.cluster
        for name, address in zip(cluster.coordinators, cluster.client.http_addresses, strict=True):
            if name not in self.busy and (view := cluster.client.http(address, "/api/cluster", "GET", 1)[1]):
                return name, view
        return None, {"jobs": [], "workers": []}

    def aim(self, random, phase, seconds=AIM_SECONDS):
        """At a job in that phase, or failing that at any job that has workers."""
        deadline = time.monotonic() + seconds
        while True:
            leader, view = self.look()
            is_late = time.monotonic() > deadline
            jobs = [job["job"] for job in view["jobs"] if job["state"] == phase or is_late]
            if jobs := [job for job in jobs if any(it["job"] == job for it in view["workers"])]:
                job = random.choice(jobs)
                members = [it["name"] for it in view["workers"] if it["job"] == job]
                return Aim(job, leader, random.sample(members, len(members)))
            if is_late:
                return None
            time.sleep(0.05)

    def aim_at_commit(self, random):
        """At the moment that a job's first part appears."""
        aim, deadline = self.aim(random, "writing"), time.monotonic() + AIM_SECONDS
        while aim and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                if files := storage.describe_files(f"{self.cluster.root}/outputs/{aim.job}"):
                    return None if "_SUCCESS" in files else aim
            time.sleep(0.002)
        return None

    def aim_at_upload(self, random):
        """At the moment that a job begins to upload a part. An output has the name of its first job."""
        with contextlib.suppress(OSError):
            for url in set(storage.list_uploads(self.cluster.root)) - self.seen_uploads:
                self.seen_uploads.add(url)
                job, (leader, view) = url.split("/")[-2], self.look()
                if members := [it["name"] for it in view["workers"] if it["job"] == job]:
                    return Aim(job, leader, random.sample(members, len(members)))
        time.sleep(0.005)
        return None

    def take_aim(self, random):
        if self.theme == "commit":
            return self.aim_at_commit(random)
        if self.theme == "uploads":
            return self.aim_at_upload(random)
        if self.theme == "phases":
            phase, mean_delay_seconds = random.choice([("loading", 0.5), ("running", 2), ("writing", 0.02)])
            self.aim(random, phase, LONG_AIM_SECONDS)
            time.sleep(random.expovariate(1 / mean_delay_seconds))
            return self.aim(random, phase, 0)
        return self.aim(random, random.choice(PHASES))

    def outlast_timeout(self, random, times=1):
        time.sleep(self.cluster.failure_timeout_seconds * random.uniform(1.2, 2.5) * times)

    def hold(self, aim, fault, random, times=1):
        """Keeps a fault beyond the failure timeout or, if it is to last, until its job has ended."""
        if not aim.is_lasting:
            return self.outlast_timeout(random, times)
        fault["is_lasting"], client = True, self.cluster.client
        deadline = time.monotonic() + LASTING_TIMEOUTS * self.cluster.failure_timeout_seconds
        while time.monotonic() < deadline:
            statuses = [client.http(it, f"/api/jobs/{aim.job}", "GET", 2)[1] for it in client.http_addresses]
            if any(it and it["ended_unix_seconds"] for it in statuses):
                return
            time.sleep(0.5)

    @contextlib.contextmanager
    def fault(self, what, names, workers=None, **facts):
        """Holds the machines. `workers` are those that a job may lose by it, if not just those machines."""
        with self.lock:
            if self.busy & set(names):
                raise Busy
            self.busy |= set(names)
        cluster, at = self.cluster, now()
        facts["workers"] = [it for it in names if it in cluster.workers] if workers is None else workers
        facts["addresses"] = [cluster.network.host(name) for name in names]
        facts.setdefault("is_wide", any(name not in cluster.workers for name in names))
        for name in names:
            self.note_crash(name)
        yield facts
        self.log.note("fault", at=at, until=now(), what=what, **facts)
        self.busy -= set(names)

    def note_crash(self, name):
        machine = self.cluster.machines.get(name)
        if machine and (code := machine.process.poll()) is not None:
            self.log.note("crash", name=name, code=code)
            machine.start()

    def unless_busy(self, act, *arguments):
        with contextlib.suppress(Busy):
            act(*arguments)

    def deal(self, faults, random, seconds, calm_seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if aim := self.take_aim(random):
                self.unless_busy(random.choice(faults), self, aim, random)
                time.sleep(random.uniform(0, 1) + calm_seconds)
