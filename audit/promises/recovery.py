"""What is promised of copies on peers, of moves, and of how soon a loss is noticed."""

import itertools
import math
import re
from collections.abc import Iterator

from records import ENDED, brief

from .findings import CASE, cases

# After a fault has been undone, its victims need this long to be back, and the job to have settled.
SETTLING_SECONDS = 2
# The documents say about a second, and the mean of the range at most where the evidence is mixed.
NOTICE_SECONDS = 3
# One more barrier may open after a freeze has begun, and its report takes time on a loaded machine.
LAST_BARRIER_SECONDS = 0.5
# It may take this long to kill all workers, and for the leader to see their connections close.
KILLING_SECONDS = 1
# The page on operations gives 6 and 8. The rest is for the headers of small files.
GRAPH_BYTES_AN_EDGE, CHECKPOINT_BYTES_A_VERTEX = 6, 10
# The store may lag by about two uploads. The seconds are for orders, the log, and a loaded machine.
LAG_UPLOADS, LAG_SECONDS = 3, 3
# The least time for which a job waits for silent members that have both copies of a partition.
HOLDERS_TIMEOUTS = 2
STORE_OUTAGES = ["freeze the store", "slow the store", "take the folder away", "fill the folder's disk"]


def rollbacks(job):
    """Returns the rollbacks in the job's history, each with the Unix time at which the leader made it."""
    submitted, events = job.submitted_at(), job.history()
    # `has_its_history` holds either lack against the job.
    if submitted is None or events is None:
        return []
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
        # A leaver is soon no member, but the job may still be reading its files.
        if victims and not any(concerns(job, it) or victims & set(it["workers"]) for it in others):
            yield {**fault, "until": until}, before, victims


def can_spare(job, status, victims):
    return len(status["workers"]) - len(victims) >= max(job.last("submit").get("min_workers", 0), 1)


def rollbacks_after(job, fault):
    """Workers that die moments apart can cause several. Only the last of those has resumed."""
    return [it for it in rollbacks(job) if fault["at"] <= it["at"] <= fault["until"] + SETTLING_SECONDS]


def rollback_after(job, fault):
    """Returns the first that is not the resumption of a preempted job."""
    resumptions = {attempt + 1 for attempt, _ in job.preemptions()}
    return next((it for it in rollbacks_after(job, fault) if it["attempt"] not in resumptions), None)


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
        yield from cases(not is_superseded)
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
                yield CASE
                if resumed_at(job, rollback) < shown:
                    yield f"{brief(before)}, then {fault['what']}, and then {rollback}"


def peer_checkpoint_outlives_any_faults(job):
    """However many faults overlap, it stands if the members that they have struck are on one machine.

    Members on several machines that are only cut off are waited for before it is given up.
    """
    statuses = job.of("status")
    for before, after in itertools.pairwise(it for it in statuses if it["state"] in ["running", "writing"]):
        events = [it for it in rollbacks(job) if before["attempt"] < it["attempt"] <= after["attempt"]]
        members = {
            name for it in statuses if before["at"] <= it["at"] <= after["at"] for name in it["workers"]
        }
        members |= {name for it in events for name in it.get("lost", [])}
        faults = job.faults_in(before.get("asked", before["at"]), after["at"], job.failure_timeout_seconds())
        struck = {name for it in faults for name in it.get("struck", it["workers"])} & members
        shown = before.get("peer_checkpoint_superstep")
        if not events or not shown or len(machines_of(job, before["workers"])) < 2:
            continue
        waited = events[-1]["at"] - min((it["at"] for it in faults), default=0)
        is_hasty = waited < HOLDERS_TIMEOUTS * job.failure_timeout_seconds()
        is_hasty &= all(it["what"].startswith("cut") for it in faults)
        must_stand = len(machines_of(job, struck)) <= 1 or is_hasty
        yield from cases(must_stand)
        if must_stand and resumed_at(job, events[-1]) < shown:
            yield f"{brief(before)}, then {[it['what'] for it in faults]}, and then {events[-1]}"


def rollbacks_from(job, before):
    """Returns the rollbacks that ended the attempt of this status, up to the one with which it ran again."""
    later = (it for it in job.of("status") if it["attempt"] > before["attempt"] and it["state"] == "running")
    last = next((it["attempt"] for it in later), math.inf)
    return [it for it in rollbacks(job) if before["attempt"] < it["attempt"] <= last]


def covered_losses(job):
    """Yields each fault that the code covers, with the status of the running job before it."""
    for fault in (it for it in job.of("fault") if it.get("is_covered")):
        if (before := job.status_at(fault["at"])).get("state") == "running":
            yield fault, before


def peer_checkpoint_outlives_covered_losses(job):
    """These are two machines or a zone with their disks, or every process with all other disks."""
    for fault, before in covered_losses(job):
        for rollback in rollbacks_from(job, before)[-1:]:
            yield CASE
            if resumed_at(job, rollback) < (before.get("peer_checkpoint_superstep") or 0):
                yield f"{brief(before)}, then {fault['what']}, and then {rollback}"


def notice_to_all_loses_no_work(job):
    if "--checkpoint-every 0" in job.last("submit").get("words", ""):
        return
    for fault, before in covered_losses(job):
        for rollback in rollbacks_from(job, before)[-1:] if fault["what"].startswith("SIGTERM") else []:
            yield CASE
            if resumed_at(job, rollback) < before["superstep"]:
                yield f"{brief(before)}, then {fault['what']}, and then {rollback}"


def computing_since(job, superstep, end):
    """Returns the seconds that it has run since it last passed that superstep, and its interruptions."""
    statuses = [it for it in job.of("status") if it["at"] <= end]
    since = [*itertools.takewhile(lambda it: it["superstep"] > superstep, reversed(statuses))][::-1]
    pairs = list(itertools.pairwise(since))
    seconds = sum(b["at"] - a["at"] for a, b in pairs if a["state"] == b["state"] == "running")
    breaks = sum((a["attempt"], a.get("moves")) != (b["attempt"], b.get("moves")) for a, b in pairs)
    faults = job.faults_in(since[0]["at"], end, 0) if since else []
    return seconds, breaks + sum(bool(it.get("is_wide")) for it in faults)


def store_gets_recent_checkpoints(job):
    """Judged for a `checksum` that has `--store-bandwidth` to itself, which tells how long an upload takes.

    A checkpoint must be recent when it arrives, and one that is due must arrive. Every interruption may
    cost another upload.
    """
    settings, report = job.last("settings"), job.last("wait").get("report", {})
    words, limit = job.last("submit").get("words", ""), settings.get("store_bandwidth")
    every = int(found[1]) if (found := re.search(r"--checkpoint-every (\d+)", words)) else None
    if not limit or settings["users"] > 1 or not words.startswith("checksum") or every == 0 or not report:
        return
    bytes_a_second = int(limit.removesuffix("KiB")) << 10
    upload = CHECKPOINT_BYTES_A_VERTEX * (report["vertices"] or 0) / bytes_a_second
    graph = GRAPH_BYTES_AN_EDGE * (report["edges"] or 0) / bytes_a_second
    for last, status in itertools.pairwise(it for it in job.of("status") if it["state"] == "running"):
        saved = status["checkpoint_superstep"]
        is_new = saved != last["checkpoint_superstep"]
        # By default the later ones are due by a reckoning that no client sees.
        if not is_new and saved is not None and every is None:
            continue
        due = (saved or 0) + (0 if is_new else every or 0)
        seconds, breaks = computing_since(job, due, last["at"])
        allowed = (LAG_UPLOADS + breaks) * upload + LAG_SECONDS + graph * (saved is None)
        yield CASE
        if seconds > allowed:
            yield f"{seconds:.1f} s after superstep {due}, where {allowed:.1f} s would do: {brief(status)}"


def only_its_own_history_is_resumed(job):
    """No rollback leads ahead into the supersteps that an earlier one has abandoned.

    It may lead ahead otherwise, since the leader can hear of a checkpoint before it hears of the superstep.
    With every disk emptied, only the store is left.
    """
    for earlier, rollback in itertools.combinations(rollbacks(job), 2):
        resumed = rollback["to_superstep"] or 0
        is_abandoned = (earlier["to_superstep"] or 0) < resumed <= earlier.get("superstep", 0)
        yield CASE
        if is_abandoned and resumed > rollback.get("superstep", math.inf):
            yield f"{rollback} leads to a superstep that {earlier} had abandoned"
    for fault in job.of("fault"):
        if not fault.get("empties_all_disks") or not rollbacks_after(job, fault):
            continue
        rollback = rollbacks_after(job, fault)[-1]
        after = next((it for it in job.of("status") if it["attempt"] >= rollback["attempt"]), None)
        yield from cases(after)
        if after and (rollback["to_superstep"] or 0) > (after["checkpoint_superstep"] or 0):
            yield f"after {fault['what']} came {rollback}, and then {brief(after)}"


def emptied_disks_show_no_checkpoint(job):
    """Once every worker has died and lost its disk, the peers have none until the job has run again."""
    for fault in (it for it in job.of("fault") if it.get("empties_all_disks")):
        # A leader that is frozen or cut off hears of the deaths late.
        if any(it.get("is_wide") and it is not fault for it in job.faults_in(fault["at"], fault["until"], 0)):
            continue
        last_attempt = job.status_at(fault["at"]).get("attempt")
        for status in (it for it in job.of("status") if it.get("asked", 0) > fault["at"] + KILLING_SECONDS):
            is_waiting = status["attempt"] == last_attempt and status["state"] in ["paused", "recovering"]
            yield from cases(is_waiting)
            if is_waiting and status.get("peer_checkpoint_superstep"):
                yield f"after {fault['what']}, no worker holds {brief(status)}"


def drain_costs_no_rollback(job):
    for fault, before, victims in lone_hits(job, "SIGTERM"):
        rollback = rollback_after(job, fault)
        yield from cases(job.history() is not None and can_spare(job, before, victims))
        if rollback and can_spare(job, before, victims):
            yield f"{brief(before)}, then {fault['what']}, and then {rollback}"


def only_rollbacks_redo_supersteps(job):
    """A migration begins a started job's attempts anew, and counts all that it had computed as redone."""
    for upgrade in job.upgrades()[:1]:
        yield from redone_without_rollback([it for it in job.statuses_ever_shown if it["at"] < upgrade["at"]])
    yield from redone_without_rollback(job.of("status"), was_requeued=job.requeued_at() < math.inf)


def redone_without_rollback(statuses: list[dict], was_requeued: bool = False) -> Iterator[str]:
    """A rollback is counted before its attempt runs, so the count stands still from then until the next."""
    first_running: dict[int, dict] = {}
    first_attempt = None if was_requeued else 1
    for status in (it for it in statuses if "moves" in it):
        start = first_running.get(
            status["attempt"], {"supersteps_redone": 0 if status["attempt"] == first_attempt else math.inf}
        )
        yield from cases(start["supersteps_redone"] < math.inf)
        if status["supersteps_redone"] > start["supersteps_redone"]:
            yield f"in one attempt {start['supersteps_redone']} were redone, and then {brief(status)}"
        if status["state"] == "running":
            first_running.setdefault(status["attempt"], status)


def superstep_falls_only_with_a_rollback(job):
    """But a new leader may not know the superstep."""
    for before, after in job.changes("status"):
        is_one_run = before["state"] == after["state"] == "running" and before["attempt"] == after["attempt"]
        has_one_leader = not any(it.get("is_wide") for it in job.faults_in(before["at"], after["at"]))
        yield from cases(is_one_run and has_one_leader)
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
        yield from cases(any(it["workers"] for it in job.of("status")))
        yield from (brief(it) for it in job.of("status") if len(it["workers"]) > int(found[1]))


def repeatable_job_ignores_speed(job):
    """Its partitions may move only to replace a worker that it has lost, or when it began short."""
    words, statuses = job.last("submit").get("words", ""), [it for it in job.of("status") if it["workers"]]
    if "--repeatable" not in words or not statuses:
        return
    yield from cases(job.history() is not None)
    events = job.history() or []
    lost = {name for it in events for name in it["lost"]}
    victims = {name for it in job.of("fault") if it["what"] != "slow a worker down" for name in it["workers"]}
    for move in (it for it in events if it["kind"] == "move"):
        if not (set(move["lost"]) <= victims if move["lost"] else re.search(r" joins?$", move["reason"])):
            yield f"its partitions moved: {move}"
    if f"--workers {len(statuses[0]['workers'])} " not in words:
        return
    faults = job.faults_in(job.of("submit")[0].get("asked", 0), statuses[-1]["at"])
    # A job's first status can come late. Its history then says whether a fault had hit one of its members.
    faults = [it for it in faults if concerns(job, it) or set(it["workers"]) & lost]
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
        # A job that ends first, as by being cancelled, no longer waits for the worker either.
        ended = job.last("wait").get("report", {}).get("ended_unix_seconds") or math.inf
        shown = next((it["at"] for it in job.of("status") if it["attempt"] > before["attempt"]), math.inf)
        noticed = (rollback_after(job, fault) or {"at": shown})["at"]
        seconds = min(noticed, ended, fault["until"]) - fault["at"]
        is_promised = is_first and is_clear and can_spare(job, before, victims)
        yield from cases(is_promised)
        if is_promised and seconds > NOTICE_SECONDS:
            yield f"{fault['what']} at {brief(before)} went unnoticed for {seconds:.1f} s"


def recovery_includes_the_wait(job):
    pairs = [(fault, rollback_after(job, fault)) for fault, _, _ in lone_hits(job, "freeze")]
    waits = [it["at"] - fault["at"] - LAST_BARRIER_SECONDS for fault, it in pairs if it]
    has_one_leader = not any(fault.get("is_wide") for fault in job.hits())
    yield from cases(waits and has_one_leader)
    if (
        waits
        and has_one_leader
        and (seconds := job.last("wait")["report"]["seconds"])["recovery"] < sum(waits)
    ):
        yield f"its seconds are {seconds}, though it waited at least {sum(waits):.1f} s for frozen workers"


PROMISES = {
    "checkpoint_superstep is in the store": stored_checkpoint_is_in_the_store,
    "a checkpoint on peers outlives a machine": peer_checkpoint_is_true,
    "a checkpoint on peers outlives faults that overlap": peer_checkpoint_outlives_any_faults,
    "a checkpoint on peers outlives what the code covers": peer_checkpoint_outlives_covered_losses,
    "SIGTERM to all workers loses no work": notice_to_all_loses_no_work,
    "the store gets recent checkpoints": store_gets_recent_checkpoints,
    "only a job's own history is resumed": only_its_own_history_is_resumed,
    "emptied disks show no checkpoint": emptied_disks_show_no_checkpoint,
    "SIGTERM costs no rollback": drain_costs_no_rollback,
    "only a rollback redoes supersteps": only_rollbacks_redo_supersteps,
    "the superstep falls only with a rollback": superstep_falls_only_with_a_rollback,
    "a job has no more than its --workers": keeps_to_its_width,
    "a repeatable job is not moved by speed": repeatable_job_ignores_speed,
    "a freeze is noticed soon": freeze_is_noticed_soon,
    "recovery includes the time to notice": recovery_includes_the_wait,
}
