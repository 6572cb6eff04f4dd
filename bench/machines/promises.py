"""What docs/guarantees.md promises of a job whose cluster comes back to health, as checks on its record.

Each check yields the evidence against its promise. Evidence that is missing counts against it too.
"""

import itertools
import json
import re

ENDED = {"done", "failed", "cancelled"}
SUCCESS = "_SUCCESS"
# Reports that were on their way when a job paused may still arrive for this long.
PAUSE_SETTLING_SECONDS = 1
# A fault that has been undone can still be the reason for a verdict: three failure timeouts, and a margin.
VERDICT_SECONDS = 20


class Record:
    """One job's events. Every status has its workers."""

    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event["at"])
        workers = []
        for status in self.of("status"):
            workers = status.setdefault("workers", workers)

    def of(self, kind):
        return [event for event in self.events if event["kind"] == kind]

    def last(self, kind):
        return (self.of(kind) or [{}])[-1]

    def changes(self, kind):
        return itertools.pairwise(self.of(kind))

    def status_at(self, moment):
        return next((status for status in reversed(self.of("status")) if status["at"] <= moment), {})


def finishes(record):
    ends = record.last("wait").get("code"), record.last("status").get("state")
    if ends != (0, "done"):
        yield f"wait gave {ends[0]}, and the last state was {ends[1]}"


def answer_is_right(record):
    for verified in record.of("verify") or [{}]:
        if verified.get("code") != 0:
            yield f"verify gave {verified}"


def messages_add_up(record):
    """PageRank and `checksum` send along every edge in every superstep but the last."""
    report = record.last("wait").get("report", {})
    counts = [report.get("messages_sent"), report.get("messages_received")]
    if record.last("submit").get("words", "").startswith(("pagerank", "checksum")):
        counts.append((report.get("edges") or 0) * (report.get("superstep") or 0))
    if len(set(counts)) > 1:
        yield f"sent, received and due: {counts}"


def done_means_written(record):
    """The recorder lists the output between any two statuses, and before it notes the end of `wait`."""
    files, is_done = {}, False
    for event in record.events:
        if event["kind"] == "listing":
            files = event["files"]
        elif event["kind"] in ["status", "wait"]:
            if (is_done or event.get("code") == 0) and SUCCESS not in files:
                yield f"the job was done, and the output held {list(files)}"
            is_done |= event.get("state") == "done"


def output_only_grows(record):
    for listing in record.of("listing"):
        for name, (size, _) in listing["files"].items():
            if not re.fullmatch(r"part-[^/]*\.(parquet|tsv|csv)", name) and (name, size) != (SUCCESS, 0):
                yield f"{name} is neither a part nor an empty {SUCCESS}"
    for before, after in record.changes("listing"):
        for name, file in before["files"].items():
            if after["files"].get(name) != file:
                yield f"{name} changed or went away"
        if SUCCESS in before["files"] and after["files"].keys() - before["files"].keys():
            yield f"a file came after {SUCCESS}"


def resumes_from_checkpoint(record):
    for before, after in record.changes("status"):
        saved, saved_after = before["checkpoint_superstep"], after["checkpoint_superstep"]
        if saved is not None and (saved_after is None or min(saved_after, after["superstep"]) < saved):
            yield f"{brief(before)}, then {brief(after)}"


def history_stands(record):
    for before, after in record.changes("status"):
        has_come_back = before["state"] != after["state"] and (before["state"] in ENDED or after["state"] == "queued")
        if has_come_back or after["attempt"] < before["attempt"]:
            yield f"{brief(before)}, then {brief(after)}"


def too_few_stand_still(record):
    least = record.last("submit").get("min_workers", 0)

    def kind(status):
        return len(status["workers"]) < least, status["state"], status["attempt"]

    for (is_short, state, _), statuses in itertools.groupby(record.of("status"), kind):
        first, *_, last = list(statuses) * 2
        settled = record.status_at(min(first["at"] + PAUSE_SETTLING_SECONDS, last["at"]))
        # Members stop up to a superstep apart, and the furthest may be heard from last.
        if is_short and (state == "running" or state == "paused" and last["superstep"] > settled["superstep"] + 1):
            yield f"{brief(first)}, then {brief(last)}"


def gives_reasons(record):
    waits = (status for status in record.of("status") if status["state"] in ["queued", "recovering", "paused", "failed"])
    yield from (brief(status) for status in waits if not status["reason"])


def is_one_job(record):
    replies = [(submit["code"], submit["stdout"]) for submit in record.of("submit")]
    if replies != [(0, record.events[0]["job"])] * 2:
        yield f"submit gave {replies}"


def only_victims_leave(record):
    for before, after in record.changes("status"):
        faults = (it for it in record.of("fault") if it["at"] <= after["at"] and before["at"] <= it["until"] + VERDICT_SECONDS)
        victims = {worker for fault in faults for worker in fault["workers"]}
        if innocent := set(before["workers"]) - set(after["workers"]) - victims:
            yield f"{sorted(innocent)} left at {brief(after)}"


def power_cut_loses_nothing_confirmed(record):
    """A later checkpoint or log entry may have been on its way. The statuses show that the log has stood."""
    for cut in record.of("power"):
        saved = record.status_at(record.last("fault")["at"]).get("checkpoint_superstep")
        confirmed = rf"output/|store/jobs/[^/]+/(input-|graph/|checkpoints/\d+-{saved}/)"
        if lost := [name for name in cut["lost"] if re.match(confirmed, name)]:
            yield f"{len(lost)} files were lost, such as {lost[:3]}"


def faults_hit(record):
    """A promise of the experiment, without which the others are idle."""
    for fault in record.of("fault"):
        status = record.status_at(fault["at"])
        if not status or status["state"] in ENDED and not record.of("power"):
            yield f"{fault['what']} missed the job"
        elif fault["workers"] and not set(fault["workers"]) & set(status["workers"]):
            yield f"{fault['what']} hit no member of the job"
    if not record.of("fault"):
        yield "there was no fault"
    for cut in record.of("power"):
        if not any(name.startswith("canaries/") for name in cut["lost"]):
            yield "the power cut lost no canary"


PROMISES = {
    "it finishes": finishes,
    "the answer is right": answer_is_right,
    "no message is lost or doubled": messages_add_up,
    "done means written": done_means_written,
    "the output only grows, until _SUCCESS": output_only_grows,
    "it resumes from its last checkpoint": resumes_from_checkpoint,
    "history is not rewritten": history_stands,
    "too few workers do not advance": too_few_stand_still,
    "a wait has a reason": gives_reasons,
    "a retried submit is one job": is_one_job,
    "only a fault's victims leave the job": only_victims_leave,
    "a power cut loses no confirmed file": power_cut_loses_nothing_confirmed,
    "every fault hit": faults_hit,
}


def check(record):
    """The first evidence against each broken promise."""
    evidence = {promise: next(holds(record), None) for promise, holds in PROMISES.items()}
    return {promise: found for promise, found in evidence.items() if found}


def brief(status):
    return json.dumps({**status, "workers": len(status["workers"])})
