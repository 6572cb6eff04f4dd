"""What a record holds, in words: its counts, and what each fault that names a job cost it."""

import itertools
import math
import re
from collections import Counter

from promises.cluster import twins
from promises.outcome import UNROUNDED_BOUND
from promises.recovery import lone_hits
from records import Job


def features(job: Job) -> list[str]:
    """Returns the mechanisms that only some jobs use, as far as this one's record shows them."""
    words, report = job.last("submit").get("words", ""), job.last("wait").get("report", {})
    running = [it for it in job.of("status") if it["state"] == "running"]
    shown = {
        "replay": report.get("supersteps_replayed"),
        "guests": any(set(b["workers"]) < set(a["workers"]) for a, b in itertools.pairwise(running)),
        "interpreted": report.get("compiled") is False,
        "subgraph": re.search("--within|--without", words),
        "routes": "--pairs" in words,
        "kept graph": "--pairs" in words and report.get("input_bytes_read") == 0,
    }
    return [name for name, is_shown in shown.items() if is_shown and report.get("state") == "done"]


def count(clusters):
    def tally(name, things):
        counts = Counter(things)
        return f"{name}: {counts.total()} ({', '.join(f'{what} {n}' for what, n in sorted(counts.items()))})"

    def every(kind):
        return [event for cluster in clusters for event in cluster.of(kind)]

    def program(job):
        return job.last("answer").get("program") or job.last("verify") and "verified" or "unanswered"

    jobs = [job for cluster in clusters for job in cluster.jobs.values()]
    hit = [job for job in jobs if job.hits()]
    yield tally("jobs", (job.last("status").get("state", "unseen") for job in jobs))
    yield tally("jobs that a fault hit", map(program, hit))
    for setting in ["tls", "has_bucket"] if every("settings") else []:
        yield tally(f"  by {setting}", (str(job.last("settings").get(setting)) for job in hit))
    inputs = (found[1] for job in hit if (found := re.search(r"/inputs/(\S+)", job.last("submit")["words"])))
    yield tally("  by input", (it if it.isalpha() else "another" for it in inputs))
    yield tally("  by feature", (name for job in hit for name in features(job)))
    yield f"  by SIGTERM: {sum(any('SIGTERM' in it['what'] for it in job.hits()) for job in hit)}"
    rollbacks = [job.last("status")["attempt"] - 1 for job in hit]
    yield f"  rolled back: {sum(map(bool, rollbacks))}, {sum(rollbacks)} times in all"
    yield tally(
        "  hits by the job's state", (job.status_at(it["at"])["state"] for job in hit for it in job.hits())
    )
    rounded = [job for job in hit if job.last("answer").get("worst_relative_error", 0) > UNROUNDED_BOUND]
    yield tally("  with an error that shows rounding", map(program, rounded))
    compared = [job for cluster in clusters for group in twins(cluster) for job in group]
    yield tally(
        "repeatable jobs with a twin", (f"attempt {it.last('status')['attempt']}:" for it in compared)
    )
    moves = [
        it for job in jobs for it in (job.of("history") or [{}])[0].get("events", []) if it["kind"] == "move"
    ]
    yield tally("moves", (re.sub(r"\w+ w\d+( and \d+ more)? |[\d.]+ ", "", it["reason"]) for it in moves))
    yield tally(
        "faults that came alone to a running job",
        (verb for job in jobs for verb in ["kill", "freeze", "SIGTERM"] for _ in lone_hits(job, verb)),
    )
    yield f"jobs that read pages from scratch: {sum(bool(it.get('disk_seconds')) for it in every('wait'))}"
    yield f"uploads left in buckets: {sum(len(it['left']) for it in every('uploads'))}"
    yield tally("faults", (fault["what"] for fault in every("fault")))
    yield tally("statuses by command", (status["state"] for status in every("status")))
    yield tally("submissions by exit code", (str(submit["code"]) for submit in every("submit")))
    yield tally("cancels by code", (str(cancel["code"]) for cancel in every("cancel")))
    yield tally("strangers' attempts", (tried["tries"] for tried in every("stranger")))
    partial = sum(bool(it["files"]) and "_SUCCESS" not in it["files"] for it in every("listing"))
    yield f"listings in the middle of a commit: {partial}"
    kinds = {"statuses by HTTP": "http", "listings": "listing", "histories": "history", "clashes": "clash"}
    yield "; ".join(f"{name}: {len(every(kind))}" for name, kind in kinds.items())


def describe_costs(job):
    faults = [fault for fault in job.of("fault") if fault["job"]]
    for fault, following in itertools.pairwise([*faults, {"at": math.inf}]):
        if job.status_at(fault["at"]):
            yield describe_cost(job, fault, following["at"])
    for cut in job.of("power"):
        canaries = sum(name.startswith("canaries/") for name in cut["lost"])
        others = len(cut["lost"]) - canaries
        yield f"of {cut['files']} files, the cut lost {canaries} canaries and {others} others"


def describe_cost(job, fault, next_fault_at):
    """Of the time from this fault to the next."""
    before = job.status_at(fault["at"])
    statuses = [before, *(it for it in job.of("status") if fault["at"] < it["at"] <= next_fault_at)]
    pairs = list(itertools.pairwise(statuses))
    left = {worker for earlier, later in pairs for worker in set(earlier["workers"]) - set(later["workers"])}
    advances = [later["at"] for earlier, later in pairs if later["superstep"] > earlier["superstep"]]
    end = min(next_fault_at, job.last("wait").get("at", statuses[-1]["at"]))
    standstill = max(b - a for a, b in zip([fault["at"], *advances], [*advances, end], strict=True))
    rollbacks = statuses[-1]["attempt"] - before["attempt"]
    words = [
        f"{before['state']} at superstep {before['superstep']}",
        f"{rollbacks} rollbacks",
        f"{len(left)} left the job",
    ]
    words += [f"no superstep shown for up to {standstill:.1f} s"]
    words += ["paused"] * any(status["state"] == "paused" for status in statuses)
    return f"{fault['what']}: {', '.join(words)}"
