"""What is promised of a job on its way: its statuses, its members, its rollbacks and its history."""

import itertools
import math
import re

from records import ENDED, WORKING, Job, brief

from .findings import CASE, cases
from .recovery import machines_of, rollbacks

# Reports that were on their way when a job paused may still arrive for this long.
PAUSE_SETTLING_SECONDS = 1
MOST_SPANS = 1024
# How long a leader tries to see in the store that it still leads, before it answers all the same.
LEADERS_CHECK_SECONDS = 1
# The longest wait that the documents name is three failure timeouts and twelve more, for a hung mount.
STANDSTILL_TIMEOUTS = 18
# The gauge looks ten times a second, and later than that on a loaded machine.
GAUGE_SECONDS = 1
CLOCK_SECONDS = 0.5


def status_is_given(job):
    yield from cases(job.of("status"))
    for reply in job.of("unanswered"):
        if not any(it.get("is_wide") or it["job"] for it in job.faults_in(reply["asked"], reply["at"], 5)):
            yield str(reply)


def resumes_from_checkpoint(job):
    for before, after in job.changes("status"):
        saved, saved_after = before["checkpoint_superstep"], after["checkpoint_superstep"]
        if job.was_damaged(after["at"]):
            continue
        yield from cases(saved is not None and after["attempt"] > before["attempt"])
        if saved is not None and (saved_after is None or min(saved_after, after["superstep"]) < saved):
            yield f"{brief(before)}, then {brief(after)}"


def is_undone(before, after):
    has_come_back = before["state"] != after["state"] and (
        before["state"] in ENDED or after["state"] == "queued"
    )
    return has_come_back or after["attempt"] < before["attempt"]


def history_stands(job):
    yield from cases(job.of("status")[1:])
    yield from (f"{brief(a)}, then {brief(b)}" for a, b in job.changes("status") if is_undone(a, b))


def is_behind(job, before, after):
    """Whether `after` is the older. But a new leader may not know the superstep; damage costs checkpoints."""
    if is_undone(before, after):
        return True
    saved, saved_after = before["checkpoint_superstep"], after["checkpoint_superstep"]
    if saved is not None and (saved_after is None or saved_after < saved):
        return not job.was_damaged(after["at"])
    is_one_run = before["state"] == after["state"] == "running" and before["attempt"] == after["attempt"]
    has_fallen = is_one_run and after["superstep"] < before["superstep"]
    return has_fallen and not any(it.get("is_wide") for it in job.faults_in(before["at"], after["at"]))


def may_be_out_of_date(job, reply):
    """A leader that is cut off from the store may answer with what it last knew, late and in doubt."""
    host, faults = reply["address"].rpartition(":")[0], job.faults_in(reply["asked"], reply["at"])
    was_cut = any(it["what"].startswith("cut") and host in it.get("addresses", []) for it in faults)
    has_tried = reply["at"] - reply["asked"] >= LEADERS_CHECK_SECONDS
    return was_cut and has_tried and reply.get("is_in_doubt") is not False and reply["code"] in [200, 404]


def api_agrees(job):
    """Its reply lies between what the command gave before it was asked, and what the command gives next."""
    for reply in job.of("http"):
        before = job.status_at(reply["asked"])
        after = next((it for it in job.of("status") if it.get("asked", 0) > reply["at"]), None)
        yield from cases(before or after)
        is_old = before and (reply["code"] != 200 or is_behind(job, before, reply))
        if is_old and not may_be_out_of_date(job, reply):
            yield f"the command gave {brief(before)}, and then the API {reply}"
        if after and reply["code"] == 200 and is_behind(job, reply, after):
            yield f"the API gave {reply}, and then the command {brief(after)}"


def too_few_stand_still(job):
    least = job.last("submit").get("min_workers", 0)

    def kind(status):
        return len(status["workers"]) < least, status["state"], status["attempt"]

    for (is_short, state, _), statuses in itertools.groupby(job.of("status"), kind):
        first, *_, last = list(statuses) * 2
        settled = job.status_at(min(first["at"] + PAUSE_SETTLING_SECONDS, last["at"]))
        # Members stop up to a superstep apart, and the furthest may be heard from last.
        has_advanced = (
            state == "running" or state == "paused" and last["superstep"] > settled["superstep"] + 1
        )
        yield from cases(is_short and state in ["running", "paused"])
        if is_short and has_advanced:
            yield f"{brief(first)}, then {brief(last)}"


def gives_reasons(job):
    for status in job.of("status") + job.of("http"):
        if status.get("state") in ["queued", "recovering", "paused", "failed"]:
            yield CASE if status["reason"] else brief(status)


def first_to_find_a_change(job: Job, reason: str | None) -> set[str]:
    """Returns the workers of the machine that first found the user's change, if this reason is about that.

    No machine's word alone fails a job, so those may be left out while another looks at the file.
    """
    pattern = r"^worker (\S+) cannot read the input: \S+ has changed since the job listed it"
    events = sorted([*rollbacks(job), *job.of("status")], key=lambda it: it["at"])
    first = next((it for it in events if re.match(pattern, it.get("reason") or "")), None)
    if not first or first["at"] < job.last("change").get("asked", math.inf):
        return set()
    machine = machines_of(job, re.findall(pattern, first["reason"]))
    members = {name for it in job.of("status") for name in it["workers"]}
    return {it for it in members if re.match(pattern, reason or "") and machines_of(job, [it]) == machine}


def only_victims_leave(job):
    """A job that is preempted gives up all of its workers, and may get others for its next attempt."""
    preempted = {attempt for attempt, _ in job.preemptions()}
    for before, after in job.changes("status"):
        if preempted & set(range(before["attempt"], after["attempt"] + (after["state"] == "paused"))):
            continue
        victims = {
            worker for fault in job.faults_in(before["at"], after["at"]) for worker in fault["workers"]
        }
        innocent = set(before["workers"]) - set(after["workers"]) - victims
        innocent -= first_to_find_a_change(job, after["reason"])
        yield from cases(victims & set(before["workers"]))
        if innocent and after["state"] != "cancelled" and before["state"] not in ENDED:
            yield f"{sorted(innocent)} left at {brief(after)}"


def causes_of(job, attempt):
    """Yields each fault and victim that can have cost the job this attempt's predecessor.

    A kill, a SIGTERM or a freeze ends one attempt for each victim. Cuts and the like go on ending them, so
    their causes differ by the attempt. A loss of power closes no connection, and is first seen as a cut.
    """
    statuses = job.of("status")
    after = next(it for it in statuses if it["attempt"] >= attempt)
    earlier = [it for it in statuses if it["attempt"] < attempt and it["state"] in WORKING]
    start = earlier[-1]["at"] if earlier else job.events[0]["at"]
    event = next(
        (it for it in job.history() or [] if (it["kind"], it["attempt"]) == ("rollback", attempt)), {}
    )
    members = {name for it in statuses if start <= it["at"] <= after["at"] for name in it["workers"]}
    # An attempt can begin and end between two statuses, and only the history has its members.
    members |= {*event.get("lost", []), *re.findall(r"worker (\S+)", event.get("reason") or "")}
    yield from [("preemption", attempt)] * any(ended == attempt - 1 for ended, _ in job.preemptions())
    yield from [("changed input",)] * bool(first_to_find_a_change(job, event.get("reason")))
    for fault in job.faults_in(start, after["at"]):
        since = [it for it in earlier if it["state"] == "running" and it.get("asked", 0) > fault["until"]]
        if fault["what"] == "kill the leaver during a move" and "cannot read" in (event.get("reason") or ""):
            # It was no longer a member, but the job was still reading its files.
            yield from ((id(fault), victim) for victim in fault["workers"])
        for victim in set(fault["workers"]) & members if event else fault["workers"]:
            if fault["what"] == "slow a worker down":
                # It goes by a rollback only if it is evicted, and cannot hand over in time.
                yield from [(id(fault), victim)] * (victim in event.get("lost", []))
            elif not fault["what"].startswith(("kill", "SIGTERM", "freeze")) or "power" in fault["what"]:
                yield id(fault), victim, attempt
            elif all(victim in it["workers"] for it in since):
                yield id(fault), victim


def only_a_workers_fault_rolls_back(job):
    """Each rollback needs a cause of its own. A coordinator, the store or a worker that joins is none."""

    def explain(attempt, tried):
        for cause in causes[attempt] - tried:
            tried.add(cause)
            if cause not in blamed or explain(blamed[cause], tried):
                blamed[cause] = attempt
                return True
        return False

    last = max((it["attempt"] for it in job.of("status")), default=1)
    causes, blamed = {attempt: set(causes_of(job, attempt)) for attempt in range(2, last + 1)}, {}
    yield from cases(causes or job.hits())
    for attempt in (it for it in causes if not explain(it, set())):
        after = next(it for it in job.of("status") if it["attempt"] >= attempt)
        near = [fault["what"] for fault in job.faults_in(after["at"], after["at"])]
        yield f"attempt {attempt} has no cause of its own at {brief(after)}, amid {near}"


def outlasts_a_fault(job):
    """A fault that lasts is dealt only where the job can do without its victims, so it must advance."""
    ended = job.last("wait").get("report", {}).get("ended_unix_seconds") or math.inf
    advances, furthest = [job.of("submit")[0]["at"]] if job.of("submit") else [], 0
    for status in job.of("status"):
        advances += [status["at"]] * (status["superstep"] > furthest)
        furthest = max(furthest, status["superstep"])
    for fault in (it for it in job.of("fault") if it.get("is_lasting")):
        for last, following in itertools.pairwise([*advances, ended]):
            seconds = min(following, fault["until"]) - max(last, fault["at"])
            yield from cases(seconds > 0)
            if seconds > STANDSTILL_TIMEOUTS * job.failure_timeout_seconds():
                status = job.status_at(min(following, fault["until"]))
                yield f"it stood still for {seconds:.0f} s under {fault['what']}, at {brief(status)}"


def members_are_at_work(job):
    """While supersteps pass, the kernel must show an executor on every member, and on enough of them."""
    statuses, counts = job.of("status"), job.of("executors")
    for first, second, last in zip(statuses, statuses[1:], statuses[2:], strict=False) if counts else []:
        runs = {(it["state"], it["attempt"], it.get("moves"), *it["workers"]) for it in (first, second, last)}
        if len(runs) > 1 or not first["superstep"] < second["superstep"] < last["superstep"] - 1:
            continue
        # A leader that has been away hears late of what was computed meanwhile.
        wide = [it["at"] for it in job.faults_in(first["asked"], last["at"]) if it.get("is_wide")]
        start = min([first["asked"], *wide]) - GAUGE_SECONDS
        seen = [it for it in counts if it["at"] < start][-1:]
        seen += [it for it in counts if start <= it["at"] <= last["at"] + GAUGE_SECONDS]
        working = {name for it in seen for name in it["workers"]} & set(last["workers"])
        yield CASE
        if len(working) < max(len(last["workers"]), job.last("submit").get("min_workers", 0)):
            yield f"only {sorted(working)} had an executor from {brief(first)} to {brief(last)}"


def has_its_history(job):
    """Until its retention is over. The recorder asks at the job's end, and again at the audit's."""
    report, retention = (
        job.last("wait").get("report", {}),
        job.last("settings").get("retention_seconds", math.inf),
    )
    if job.of("http") and not job.of("history"):
        yield "its history was never recorded, although the recorder had the API"
    if job.history() and job.submitted_at() is None:
        yield "its rollbacks and moves cannot be judged, because no report says when it was submitted"
    for history in job.of("history"):
        if history["at"] > (report.get("ended_unix_seconds") or math.inf) + retention:
            continue
        yield CASE
        if history["code"] != 200 or history["spans"] > MOST_SPANS:
            yield f"its history was {history}"
            continue
        for attempt, to_superstep in [] if job.was_damaged(history["at"]) else history["rollbacks"]:
            earlier = (it["checkpoint_superstep"] or 0 for it in job.of("status") if it["attempt"] < attempt)
            if (to_superstep or 0) < (saved := max(earlier, default=0)):
                yield f"attempt {attempt} went back to {to_superstep}, past the checkpoint of {saved}"


def times_add_up(job):
    if seconds := job.last("wait").get("report", {}).get("seconds"):
        yield CASE
        parts = [seconds[name] for name in ["load", "compute", "recovery", "write"]]
        if min(parts) < 0 or abs(sum(parts) - seconds["total"]) > 0.01:
            yield f"its seconds are {seconds}"


def age_is_the_clocks(job):
    """It is at least as old as the recorder saw it open, and no older than the recorder has known it."""
    total = (job.last("wait").get("report", {}).get("seconds") or {}).get("total")
    submits = [it for it in job.of("submit") if "asked" in it]
    accepted = next((it["at"] for it in submits if it["stdout"] == job.name), None)
    if total is None or accepted is None or not job.last("wait")["report"]["ended_unix_seconds"]:
        return
    open_until = max((it.get("asked", 0) for it in job.of("status") if it["state"] not in ENDED), default=0)
    ended_by = min(
        it["at"] for it in [job.last("wait"), *job.of("status")] if it.get("state", "done") in ENDED
    )
    least, most = open_until - accepted, ended_by - submits[0]["asked"]
    yield CASE
    if not least - CLOCK_SECONDS <= total <= most + CLOCK_SECONDS:
        yield f"its total is {total:.1f} s, but it took between {least:.1f} and {most:.1f} s"


def faults_hit(job):
    """A promise of the experiment, for the faults that name this job. Without it the others are idle."""
    for fault in (it for it in job.of("fault") if it["job"]):
        yield CASE
        status = job.status_at(fault["at"])
        if not status or status["state"] in ENDED and not job.of("power"):
            yield f"{fault['what']} missed the job"
        elif fault["workers"] and not set(fault["workers"]) & set(status["workers"]):
            yield f"{fault['what']} hit no member of the job"
    if not job.of("fault"):
        yield "there was no fault"
    for cut in job.of("power"):
        if not any(name.startswith("canaries/") for name in cut["lost"]):
            yield "the power cut lost no canary"


PROMISES = {
    "a sound cluster gives a status": status_is_given,
    "it resumes from its last checkpoint": resumes_from_checkpoint,
    "history is not rewritten": history_stands,
    "the API agrees with the command": api_agrees,
    "too few workers do not advance": too_few_stand_still,
    "a wait has a reason": gives_reasons,
    "only a fault's victims leave the job": only_victims_leave,
    "only a worker's fault rolls a job back": only_a_workers_fault_rolls_back,
    "a job outlasts a fault that does not heal": outlasts_a_fault,
    "a job's members are at work": members_are_at_work,
    "a job's age is the clock's": age_is_the_clocks,
    "a job has its history": has_its_history,
    "the report's times add up": times_add_up,
    "every fault hit": faults_hit,
}
