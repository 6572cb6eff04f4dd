"""What is promised of copies on peers, of moves, and of how soon a loss is noticed."""

import math
import re

from records import ENDED, brief

# After a fault has been undone, its victims need this long to be back, and the job to have settled.
SETTLING_SECONDS = 2
# The documents say about a second, and the mean of the range at most where the evidence is mixed.
NOTICE_SECONDS = 3
# One more barrier may open after a freeze has begun, and its report takes time on a loaded machine.
LAST_BARRIER_SECONDS = 0.5
STORE_OUTAGES = ["freeze the store", "slow the store", "take the folder away", "fill the folder's disk"]


def rollbacks(job):
    """Returns the rollbacks in the job's history, each with the Unix time at which the leader made it."""
    submitted = job.last("wait").get("report", {}).get("submitted_unix_seconds")
    events = next((it["events"] for it in job.of("history") if "events" in it), [])
    return [{**it, "at": submitted + it["at_seconds"]} for it in events if it["kind"] == "rollback"]


def concerns(job, fault):
    """Whether a fault touched a coordinator, the store, or a worker that the job had around that time."""
    start, end = fault["at"], fault["until"] + SETTLING_SECONDS
    statuses = [job.status_at(start), *(it for it in job.of("status") if start <= it["at"] <= end)]
    return fault.get("is_wide") or any(set(fault["workers"]) & set(it.get("workers", [])) for it in statuses)


def lone_hits(job, verb, despite=()):
    """Yields each fault of that kind to members of the running job that no other fault came near.

    With it come the status before it and the members that it hit. Faults named in `despite` may be near,
    and it is then taken to last as long as they do.
    """
    for fault in job.of("fault"):
        before = job.status_at(fault["at"])
        if not fault["what"].startswith(verb) or fault.get("is_wide") or before.get("state") != "running":
            continue
        outages = [it for it in job.faults_in(fault["at"], fault["until"], 0) if it["what"] in despite]
        until = max(it["until"] for it in [fault, *outages])
        near = job.faults_in(fault["at"], until + SETTLING_SECONDS, SETTLING_SECONDS)
        others = [it for it in near if it is not fault and it["what"] not in despite]
        victims = set(fault["workers"]) & set(before["workers"])
        if victims and not any(concerns(job, it) for it in others):
            yield {**fault, "until": until}, before, victims


def can_spare(job, status, victims):
    return len(status["workers"]) - len(victims) >= max(job.last("submit").get("min_workers", 0), 1)


def rollbacks_after(job, fault):
    """Workers that die moments apart can cause several. Only the last of those has resumed."""
    return [it for it in rollbacks(job) if fault["at"] <= it["at"] <= fault["until"] + SETTLING_SECONDS]


def rollback_after(job, fault):
    return next(iter(rollbacks_after(job, fault)), None)


def resumed_at(job, rollback):
    """The history says this twice: in the event, and by the first superstep that the attempt ran."""
    runs = next((it["runs"] for it in job.of("history") if "runs" in it), [])
    firsts = [first for attempt, first, _ in runs if attempt == rollback["attempt"]]
    return min([rollback["to_superstep"] or 0, *firsts])


def machines_of(job, workers):
    machines = {name: it for status in job.of("status") for name, it in status.get("machines", {}).items()}
    return {machines.get(name, name) for name in workers}


def stored_checkpoint_is_in_the_store(job):
    """The store is listed after the status, when a newer checkpoint or the job's end may have removed it."""
    for listing in job.of("saved"):
        after = next((it for it in job.of("status") if it.get("asked", 0) >= listing["at"]), None)
        after = after or job.status_at(listing["at"] + SETTLING_SECONDS)
        is_superseded = after["state"] in ENDED or after["checkpoint_superstep"] != listing["shown"]
        # The final checkpoint holds the end of the last superstep, so its files are named for the next.
        is_last = listing["shown"] == job.last("wait").get("report", {}).get("superstep")
        if (
            not {listing["shown"], listing["shown"] + is_last} & set(listing["supersteps"])
            and not is_superseded
        ):
            yield f"the status showed {listing['shown']}, and the store then held {listing['supersteps']}"


def peer_checkpoint_is_true(job):
    """A checkpoint that is shown on the peers outlives any one machine, whatever the store does."""
    for verb in ["kill", "freeze"]:
        for fault, before, victims in lone_hits(job, verb, despite=STORE_OUTAGES):
            shown = before.get("peer_checkpoint_superstep")
            is_one_of_many = len(machines_of(job, victims)) == 1 < len(machines_of(job, before["workers"]))
            has_copies = is_one_of_many or len(victims) == 1 < len(before["workers"])
            for rollback in rollbacks_after(job, fault) if shown and has_copies else []:
                if resumed_at(job, rollback) < shown:
                    yield f"{brief(before)}, then {fault['what']}, and then {rollback}"


def copies_end_with_their_workers(job):
    """When all members have been killed, only the store is left, whatever their scratch still holds."""
    for fault, before, victims in lone_hits(job, "kill"):
        if victims != set(before["workers"]) or not rollbacks_after(job, fault):
            continue
        rollback = rollbacks_after(job, fault)[-1]
        after = next((it for it in job.of("status") if it["attempt"] >= rollback["attempt"]), None)
        if after and (rollback["to_superstep"] or 0) > (after["checkpoint_superstep"] or 0):
            yield f"after {fault['what']} came {rollback}, and then {brief(after)}"
    for status in job.of("status"):
        if status["state"] == "paused" and not status["workers"] and status.get("peer_checkpoint_superstep"):
            yield f"no worker holds {brief(status)}"


def drain_costs_no_rollback(job):
    for fault, before, victims in lone_hits(job, "SIGTERM"):
        rollback = rollback_after(job, fault)
        if rollback and can_spare(job, before, victims):
            yield f"{brief(before)}, then {fault['what']}, and then {rollback}"


def only_rollbacks_redo_supersteps(job):
    """A rollback is counted before its attempt runs, so the count stands still from then until the next."""
    statuses = [it for it in job.of("status") if "moves" in it]
    first_running = {}
    for status in statuses:
        start = first_running.get(
            status["attempt"], {"supersteps_redone": 0 if status["attempt"] == 1 else math.inf}
        )
        if status["supersteps_redone"] > start["supersteps_redone"]:
            yield f"in one attempt {start['supersteps_redone']} were redone, and then {brief(status)}"
        if status["state"] == "running":
            first_running.setdefault(status["attempt"], status)


def superstep_falls_only_with_a_rollback(job):
    """But a new leader may not know the superstep."""
    for before, after in job.changes("status"):
        is_one_run = before["state"] == after["state"] == "running" and before["attempt"] == after["attempt"]
        has_one_leader = not any(it.get("is_wide") for it in job.faults_in(before["at"], after["at"]))
        if is_one_run and has_one_leader and after["superstep"] < before["superstep"]:
            yield f"{brief(before)}, then {brief(after)}"
    for history in [] if any(it.get("is_wide") for it in job.hits()) else job.of("history"):
        ends = {}
        for attempt, first, end in history.get("runs", []):
            if first < ends.get(attempt, 0):
                yield f"attempt {attempt} ran superstep {first} twice: {history['runs']}"
            ends[attempt] = end


def keeps_to_its_width(job):
    if found := re.search(r"--workers (\d+)", job.last("submit").get("words", "")):
        yield from (brief(it) for it in job.of("status") if len(it["workers"]) > int(found[1]))


def repeatable_job_ignores_speed(job):
    """Its partitions may move only to replace a worker that it has lost, or when it began short."""
    words, statuses = job.last("submit").get("words", ""), [it for it in job.of("status") if it["workers"]]
    if (
        "--repeatable" not in words
        or not statuses
        or f"--workers {len(statuses[0]['workers'])} " not in words
    ):
        return
    faults = job.faults_in(job.of("submit")[0].get("asked", 0), statuses[-1]["at"])
    # A job's first status can come late, so its members at the time of an earlier fault are unknown.
    faults = [it for it in faults if concerns(job, it) or it["workers"] and it["at"] < statuses[0]["at"]]
    if statuses[-1].get("moves") and all(it["what"] == "slow a worker down" for it in faults):
        yield f"it ended as {brief(statuses[-1])}"


def freeze_is_noticed_soon(job):
    """With the default range, if it is the job's first fault and most members, on two machines, see it."""
    for fault, before, victims in (
        lone_hits(job, "freeze") if job.last("settings").get("has_defaults") else []
    ):
        witnesses = machines_of(job, set(before["workers"]) - victims)
        is_first = (
            before["attempt"] == 1
            and not before.get("moves")
            and all(it["at"] >= fault["at"] for it in job.hits())
        )
        is_clear = len(machines_of(job, victims)) == 1 and len(witnesses) >= 2
        is_clear &= 2 * len(victims) < len(before["workers"])
        rollback = rollback_after(job, fault)
        is_late = rollback and rollback["at"] - fault["at"] > NOTICE_SECONDS
        if is_first and is_clear and can_spare(job, before, victims) and is_late:
            yield f"{fault['what']} at {brief(before)} was noticed after {rollback['at'] - fault['at']:.1f} s"


def recovery_includes_the_wait(job):
    pairs = [(fault, rollback_after(job, fault)) for fault, _, _ in lone_hits(job, "freeze")]
    waits = [it["at"] - fault["at"] - LAST_BARRIER_SECONDS for fault, it in pairs if it]
    has_one_leader = not any(fault.get("is_wide") for fault in job.hits())
    if (
        waits
        and has_one_leader
        and (seconds := job.last("wait")["report"]["seconds"])["recovery"] < sum(waits)
    ):
        yield f"its seconds are {seconds}, though it waited at least {sum(waits):.1f} s for frozen workers"


PROMISES = {
    "checkpoint_superstep is in the store": stored_checkpoint_is_in_the_store,
    "a checkpoint on peers outlives a machine": peer_checkpoint_is_true,
    "copies end with their workers": copies_end_with_their_workers,
    "SIGTERM costs no rollback": drain_costs_no_rollback,
    "only a rollback redoes supersteps": only_rollbacks_redo_supersteps,
    "the superstep falls only with a rollback": superstep_falls_only_with_a_rollback,
    "a job has no more than its --workers": keeps_to_its_width,
    "a repeatable job is not moved by speed": repeatable_job_ignores_speed,
    "a freeze is noticed soon": freeze_is_noticed_soon,
    "recovery includes the time to notice": recovery_includes_the_wait,
}
