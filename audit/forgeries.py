"""For each promise, small lies to put into a sound record, which that promise's check must catch.

A lie raises LookupError if the record has nothing for it to change.
"""

import copy
import math
from collections.abc import Callable

from promises.outcome import RETRACTION, count_retractions
from records import ENDED, SUCCESS, Job


def forge(record, lie):
    """The doctored record, or None if the lie does not fit."""
    forged = type(record)(record.name, copy.deepcopy(record.events))
    # A restore has already taken back what it does, and must not take the lie back too.
    for fault in forged.of("fault"):
        fault.pop("back_to", None)
    try:
        lie(forged)
    except LookupError:
        return None
    return type(record)(record.name, forged.events)


def having(record, kind, **facts):
    return [event for event in record.of(kind) if facts.items() <= event.items()][-1]


def with_field(record, kind, field):
    return [event for event in record.of(kind) if event.get(field)][0]


def after_a_checkpoint(job):
    """The second status that shows one, of a job whose checkpoints nobody damaged."""
    if job.was_damaged(math.inf):
        raise LookupError
    return [status for status in job.of("status") if status["checkpoint_superstep"]][1]


def lose_a_message(job):
    having(job, "wait", code=0)["report"]["messages_received"] -= 1


def unexcused_submission(job, index):
    """A fault of the whole cluster would excuse any exit code, so the forged record has none."""
    for fault in job.of("fault"):
        fault["is_wide"] = False
    for submit in job.of("submit"):
        submit.update(code=0, stdout=job.name)
    return job.of("submit")[index]


def fail_a_submission(state, more=""):
    """The last submission of a done job, on an unchanged input, exits with 1 and blames an earlier job."""

    def lie(job):
        having(job, "wait", code=0)
        if job.of("change"):
            raise LookupError
        said = f"job {job.name} is an earlier job, which was already submitted and is {state}\n{more}"
        unexcused_submission(job, -1).update(code=1, stderr=said)

    return lie


def fail_the_first_submission(job):
    state = job.last("status")["state"]
    if state == "done":
        raise LookupError
    said = f"job {job.name} is an earlier job, which was already submitted and is {state}"
    unexcused_submission(job, 0).update(code=1, stderr=said)


def mark_late(job):
    having(job, "wait", code=0)
    for listing in job.of("listing"):
        listing["at"] += 60 * (SUCCESS in listing["files"])


def add_a_late_part(job):
    listing = job.last("listing")
    files = {**listing["files"], "part-x.parquet": listing["files"][SUCCESS]}
    job.events.append({**listing, "at": listing["at"] + 1, "files": files})


def show_a_passing_part(job: Job) -> None:
    """A part comes and goes before all other listings, once more often than a retraction allows."""
    first = job.of("listing")[0]
    for number in range(2 * count_retractions(job) + 2):
        files = {"part-x.parquet": [1, "x"]} if number % 2 else {}
        job.events.append({**first, "at": first["at"] - 1 - number, "files": files})


def claim_a_retraction(job: Job) -> None:
    (job.history() or job.of("status"))[-1]["reason"] = RETRACTION


def retract_twice_but_say_once(job: Job) -> None:
    claim_a_retraction(job)
    show_a_passing_part(job)


def replace_a_part_twice_but_say_once(job: Job) -> None:
    """Each of these listings has lost a file, as have those that follow one retraction."""
    claim_a_retraction(job)
    first = job.of("listing")[0]
    for number in range(count_retractions(job) + 1):
        job.events.append({**first, "at": first["at"] - 1 - number, "files": {"part-x.csv": [1, number]}})


def retract_a_marked_output(job: Job) -> None:
    claim_a_retraction(job)
    listing = job.of("listing")[-1]
    job.events.append({**listing, "at": listing["at"] + 1, "files": {SUCCESS: listing["files"][SUCCESS]}})


def reopen(job):
    status = job.last("status")
    job.events.append({**status, "at": status["at"] + 1, "state": "running"})


def reopen_by_http(job):
    later = max(event.get("until", event["at"]) for event in job.events) + 60
    job.events.append({**having(job, "http", state="running"), "asked": later, "at": later})


def reopen_without_doubt(job):
    reopen_by_http(job)
    reply = job.events[-1]
    reply.update(is_in_doubt=False, asked=reply["at"] - 2)
    host = reply["address"].rpartition(":")[0]
    job.events.append({**reply, "kind": "fault", "until": reply["at"], "what": "cut", "addresses": [host]})


def fail_in_doubt(job):
    reopen_without_doubt(job)
    job.events[-2].update(is_in_doubt=True, code=500)


def reopen_without_asking_the_store(job):
    reopen_without_doubt(job)
    reply = job.events[-2]
    reply.update(is_in_doubt=True, asked=reply["at"] - 0.9)


def cache_a_superstep(job):
    status = having(job, "status", state="running")
    reply = {**having(job, "http", code=200), **status, "kind": "http", "asked": status["at"]}
    job.events[:] = [it for it in job.events if it["kind"] != "fault"]
    job.events.append({**reply, "superstep": status["superstep"] - 1})


def run_ahead_by_http(job):
    status = [it for it in job.of("status") if "asked" in it][0]
    early = status["asked"] - 1
    reply = {**having(job, "http", code=200), "asked": early, "at": early}
    job.events.append({**reply, "attempt": job.last("status")["attempt"] + 1})


def never_preempted(job):
    """A preemption rightly explains a new attempt, and the loss of workers."""
    if job.preemptions():
        raise LookupError


def evict_a_bystander(job):
    never_preempted(job)
    statuses = [it for it in job.of("status") if it["state"] not in ENDED]
    statuses[-2]["workers"] = [*statuses[-2]["workers"], "bystander"]


def blame_no_worker(job):
    never_preempted(job)
    having(job, "status", attempt=1), having(job, "status", attempt=2)
    for fault in job.of("fault"):
        fault["workers"] = []


def lose_the_marker(job):
    job.events.append({**job.last("fault"), "kind": "power", "lost": ["canaries/0", f"output/{SUCCESS}"]})


def cancel_in_vain(job):
    having(job, "wait", code=0)
    job.events.append({"at": job.last("wait")["at"], "job": job.name, "kind": "cancel", "code": 0})


def refuse_and_cancel(job):
    at = having(job, "status", state="cancelled")["at"]
    refusal = {"asked": at, "at": at, "kind": "cancel", "code": 1, "stderr": "it is too late to cancel"}
    job.events += [refusal, {"at": at, "until": at, "job": None, "kind": "fault", "what": "kill"}]


def change_the_input_unnoticed(job):
    having(job, "status", state="done")
    job.events.append({"at": having(job, "status", state="running")["asked"] - 1, "kind": "change"})


def lose_the_history(job):
    job.of("history")[0].update(code=404, at=job.last("wait")["report"]["ended_unix_seconds"])


def record_no_history(job: Job) -> None:
    having(job, "http")
    job.events[:] = [it for it in job.events if it["kind"] != "history"]


def lose_the_time_of_submission(job: Job) -> None:
    with_field(job, "history", "events")
    del job.last("wait")["report"]["submitted_unix_seconds"]


def add_to(kind, **facts):
    return lambda record: record.events.append({"at": 0, "job": None, "kind": kind, **facts})


def overfill_the_queue(cluster):
    jobs = range(cluster.last("settings")["max_queued_jobs"] + 1)
    cluster.of("cluster")[0]["jobs"] = dict.fromkeys(jobs, "queued")


def raise_the_peak(cluster):
    view, bound = having(cluster, "cluster"), cluster.last("settings")["max_store_transfers"]
    view["peak_store_transfers"] = max(view["peak_store_transfers"], bound) + 1
    cluster.events[:] = [it for it in cluster.events if it["kind"] != "fault"]


def blame_a_zombie(excess=1, what="freeze", was_lost=True, woke_seconds_ago=0.2):
    """Transfers pass their bound after a fault to one worker. The defaults alone would excuse that."""

    def lie(cluster):
        view, bound = having(cluster, "cluster"), cluster.last("settings")["max_store_transfers"]
        at = cluster.events[-1]["at"] + 600
        before = {**view, "asked": at - 0.5, "at": at - 0.5, "workers": [] if was_lost else ["zombie"]}
        after = {**view, "asked": at, "at": at, "peak_store_transfers": bound + excess}
        fault = {"at": at - 60, "until": at - woke_seconds_ago, "what": what, "workers": ["zombie"]}
        cluster.events += [{**before, "peak_store_transfers": bound}, after, {**fault, "kind": "fault"}]

    return lie


def forget_all_at_once(cluster):
    cluster.of("end")[0].update(jobs=[], at=cluster.of("wait")[0]["at"])


def never_expire(cluster):
    later = cluster.of("end")[0]["at"] + cluster.last("settings")["retention_seconds"] + 7200
    cluster.of("end")[0].update(jobs=list(cluster.jobs), asked=later, at=later)


def never_sweep(file):
    def lie(cluster):
        end = cluster.of("end")[0]
        end.update(store=[f"jobs/{name}/{file}" for name in cluster.jobs], asked=end["at"] + 7200)

    return lie


def leave_checkpoints(cluster):
    cluster.of("end")[0]["store"] += [f"jobs/{name}/checkpoints/1-5/0" for name in cluster.jobs]
    for fault in cluster.of("fault"):
        fault["what"] = "kill"


def blame_a_freeze(is_wide, is_long_over):
    """One job leaves a checkpoint, after a freeze that cannot have held it up."""

    def lie(cluster):
        wait = having(cluster, "wait", code=0)
        leave_checkpoints(cluster)
        cluster.of("end")[0]["store"] = [f"jobs/{wait['job']}/checkpoints/1-5/0"]
        cluster.jobs[wait["job"]].of("submit")[0]["asked"] = 0
        cluster.last("settings")["retention_seconds"] = 86400
        freeze = {"at": 0, "kind": "fault", "what": "freeze", "workers": ["bystander"], "is_wide": is_wide}
        cluster.events.append({**freeze, "until": wait["at"] - 600 * is_long_over})

    return lie


def blame_a_freeze_before_the_job(cluster):
    blame_a_freeze(is_wide=True, is_long_over=False)(cluster)
    wait = having(cluster, "wait", code=0)
    ended = wait["report"]["ended_unix_seconds"]
    cluster.events[-1]["until"] = ended - 2
    cluster.jobs[wait["job"]].of("submit")[0]["asked"] = ended - 1


def stray_as_heat(error, flags=""):
    def lie(job):
        having(job, "answer", program="pagerank").update(program="heat", worst_relative_error=error)
        job.last("submit")["words"] = f"heat.py {flags}"

    return lie


def skip_the_search(job):
    having(job, "wait", code=0)["report"].update(phases={"regions": 0}, edges=32 * 128**2)
    job.last("submit")["words"] = "pagerank --workers 8 --input /inputs/crawl"
    job.events[:] = [it for it in job.events if it["kind"] != "fault"]


def add_unequal_twins(cluster):
    for name in ["twin", "other twin"]:
        facts = {"at": 0, "job": name}
        cluster.events += [
            {**facts, "kind": "submit", "words": "pagerank --repeatable --workers 1"},
            {**facts, "kind": "status", "state": "running", "attempt": 1, "workers": ["w0"]},
            {**facts, "kind": "wait", "report": {"attempt": 1}},
            {**facts, "kind": "answer", "values": [name, "the reference's"]},
        ]


def leave_an_upload(what, is_a_member):
    """The only fault is one that cannot excuse it."""

    def lie(cluster):
        wait = having(cluster, "wait", code=0)
        members = with_field(cluster.jobs[wait["job"]], "status", "workers")["workers"]
        fault = {
            "at": 0,
            "until": wait["at"],
            "what": what,
            "workers": members if is_a_member else ["another"],
        }
        cluster.events[:] = [it for it in cluster.events if it["kind"] != "fault"]
        add_to("fault", **fault)(cluster)
        add_to("uploads", shows_canary=True, left={"s3://audit/part-1": [wait["job"]]})(cluster)

    return lie


def stage(verb, victims=("w0",), rollback=(), recovery_seconds=9, **before):
    """Replaces the job's life by four running workers, one fault and one rollback."""

    def lie(job):
        wait = having(job, "wait", code=0)
        wait["report"].update(submitted_unix_seconds=0, ended_unix_seconds=99)
        wait["report"]["seconds"]["recovery"] = recovery_seconds
        status = {"kind": "status", "state": "running", "attempt": 1, "superstep": 50, "moves": 0}
        status |= {"checkpoint_superstep": 10, "workers": ["w0", "w1", "w2", "w3"]}
        event = {"kind": "rollback", "attempt": 2, "at_seconds": 11.2, "to_superstep": 40, **dict(rollback)}
        job.events[:] = [
            wait,
            {"at": 0, "kind": "settings", "has_defaults": True},
            {"at": 0, "kind": "submit", "min_workers": 1},
            {**status, "at": 9, "peer_checkpoint_superstep": 40, **before},
            {"at": 10, "until": 17, "kind": "fault", "job": None, "what": verb, "workers": list(victims)},
            {**status, "at": 18, "attempt": 2},
            {"at": 99, "kind": "history", "events": [event]},
        ]

    return lie


def add_fault(job, what, at, until, workers=(), **facts):
    fault = {"kind": "fault", "job": None, "what": what, "at": at, "until": until, "workers": list(workers)}
    job.events.append(fault | facts)


def staged(job, kind):
    return [event for event in job.events if event["kind"] == kind]


def around_an_upgrade(*statuses: tuple[float, str, int], queued_at: float = 0) -> Callable:
    """The upgrade is from 10 s to 12 s. Each status has its time, its state and the supersteps redone."""

    def lie(record):
        own = {"kind": "status", "job": "own", "attempt": 1, "moves": 0}
        record.events[:] = [
            {"kind": "settings", "at": 0, "max_queued_jobs": 0},
            {"kind": "submit", "job": "own", "asked": 0, "at": 0},
            {"kind": "cluster", "at": queued_at, "jobs": {"own": "queued"}},
            *({**own, "at": at, "state": state, "supersteps_redone": count} for at, state, count in statuses),
        ]
        add_fault(record, "upgrade", 10, 12, back_to=0)

    return lie


def overlook_a_freeze(job):
    stage("freeze")(job)
    staged(job, "status")[-1]["attempt"] = 1
    staged(job, "history")[0]["events"] = []


def roll_back_twice(job):
    """One worker is killed, and a second rollback comes as it joins again."""
    stage("kill")(job)
    job.events.append({**staged(job, "status")[-1], "at": 19, "attempt": 3})
    events = staged(job, "history")[0]["events"]
    events.append({**events[0], "attempt": 3, "at_seconds": 18.5})


def roll_back_for_a_joiner(job):
    """It had handed over on SIGTERM, and the job had gone on without it."""
    stage("SIGTERM", rollback={"at_seconds": 17.8})(job)
    job.events.append({**staged(job, "status")[0], "asked": 17.1, "at": 17.2, "workers": ["w1", "w2", "w3"]})


def preempt_at_a_cost(**after):
    def lie(job):
        stage("", rollback={"reason": "the job makes room for job urgent"}, asked=9, supersteps_redone=0)(job)
        job.events.remove(staged(job, "fault")[0])
        staged(job, "status")[-1].update({"supersteps_redone": 0} | after)

    return lie


def preempt_for(priority, submitted, ended):
    """A job of priority 1 is submitted at 10 s, and makes room for this other one at 20 s."""

    def lie(cluster):
        def submit(job, at, priority):
            facts = {"job": job, "stdout": job, "words": f"--priority {priority}"}
            return {"kind": "submit", "asked": at, "at": at, **facts}

        paused = {"state": "paused", "attempt": 1, "reason": "the job makes room for job other"}
        cluster.events[:] = [
            submit("own", 10, 1),
            submit("other", submitted, priority),
            {"kind": "status", "job": "own", "at": 20, **paused},
            {"kind": "wait", "job": "other", "at": ended, "report": {"ended_unix_seconds": ended}},
        ]

    return lie


def lose_copies_amid(what, workers=(), **facts):
    """One member is killed while another fault lasts, which takes no copy."""

    def lie(job):
        stage("kill", rollback={"to_superstep": 10})(job)
        add_fault(job, what, 9.5, 16, workers, **facts)

    return lie


def wait_for_the_partition_to_heal(job):
    stage("cut a worker from all")(job)
    staged(job, "fault")[0].update(is_lasting=True, until=50)
    staged(job, "settings")[0]["failure_timeout_seconds"] = 2


def advance(job, shown, **settings):
    """Replaces the job's life by a status a second, with what `shown` gives for each of those."""
    stage("kill")(job)
    wait, status = job.events[0], staged(job, "status")[0]
    wait["report"].update(vertices=1000, edges=1000)
    job.events[:] = [wait, {"at": 0, "kind": "settings", **settings}]
    job.events += [{**status, "asked": n, "at": n, "superstep": 2 * n, **shown(n)} for n in range(1, 30)]


def lag(saved, flags=""):
    """An upload of a checkpoint takes about a second, and so does that of the graph."""

    def lie(job):
        advance(job, lambda n: {"checkpoint_superstep": saved(n)}, store_bandwidth="10KiB", users=1)
        job.events.append({"at": 0, "kind": "submit", "words": f"checksum {flags}"})

    return lie


def lose_work_to(verb, to_superstep):
    def lie(job):
        stage(verb, ["w0", "w1", "w2", "w3"], {"to_superstep": to_superstep})(job)
        staged(job, "fault")[0]["is_covered"] = True

    return lie


def resume_what_was_abandoned(job):
    roll_back_twice(job)
    first, second = staged(job, "history")[0]["events"]
    first.update(superstep=50, to_superstep=10)
    second.update(superstep=30, to_superstep=40)


def resume_from_empty_disks(job):
    stage("kill", ["w0", "w1", "w2", "w3"])(job)
    next(it for it in job.events if it["kind"] == "fault")["empties_all_disks"] = True


def show_a_checkpoint_on_empty_disks(job):
    resume_from_empty_disks(job)
    job.events.append(staged(job, "status")[0] | {"asked": 12, "at": 12, "state": "paused", "workers": []})


def count_a_dead_worker(job):
    advance(job, lambda _: {})
    job.events.append({"at": 0, "kind": "executors", "workers": ["w0", "w1", "w2", "w3", "spare"]})
    job.events.append({"at": 20, "kind": "executors", "workers": ["w1", "w2", "w3", "spare"]})


def misstate_the_age(seconds):
    """Its parts still add up."""

    def lie(job):
        report = having(job, "wait", code=0)["report"]
        advance(job, lambda _: {})
        job.events[0]["at"] = 30
        job.events.append({"asked": 0, "at": 0, "kind": "submit", "stdout": job.name})
        report["seconds"] = {"load": 0, "compute": seconds, "recovery": 0, "write": 0, "total": seconds}

    return lie


def restore_too_little(job):
    """The restored store lacks a checkpoint that was shown before its copy was made."""
    stage("restore the store")(job)
    staged(job, "fault")[0]["back_to"] = 9.5
    staged(job, "status")[-1].update(checkpoint_superstep=None, asked=18)


def move_a_repeatable_job_after(what, victim, **move):
    """The only fault comes before the job's first status, and cannot be the cause of its move."""

    def lie(job):
        stage(what, [victim], {"kind": "move", "lost": [], "reason": "worker w3 joins", **move}, moves=1)(job)
        staged(job, "submit")[0]["words"] = "--repeatable --workers 4 "
        staged(job, "fault")[0].update(at=1, until=2)
        staged(job, "status")[-1].update(attempt=1, moves=1)

    return lie


def lose_copies_in_an_outage(job):
    stage("kill", rollback={"to_superstep": 10, "at_seconds": 25})(job)
    outage = {"at": 9.5, "until": 25, "what": "freeze the store", "workers": [], "is_wide": True}
    job.events.append({**outage, "kind": "fault", "job": None})


def after_a_move(**facts):
    """A status follows one of the running job, in the same attempt and with no fault about."""

    def lie(job):
        status = having(job, "status", state="running")
        status.update(moves=0, supersteps_redone=status.get("supersteps_redone", 0))
        changed = {name: status[name] + step for name, step in facts.items()}
        job.events[:] = [status, {**status, "moves": 1, **changed}]

    return lie


def show_an_unsaved_checkpoint(job):
    status = {**after_a_checkpoint(job), "state": "running"}
    listing = {
        "at": status["at"],
        "kind": "saved",
        "shown": status["checkpoint_superstep"],
        "supersteps": [status["checkpoint_superstep"] - 1, status["checkpoint_superstep"] + 1],
    }
    job.events[:] = [status, listing]


def repeat_a_superstep(job):
    job.events[:] = [{**having(job, "history"), "runs": [[1, 0, 20], [1, 19, 30]]}]


def move_a_repeatable_job(job):
    status = with_field(job, "status", "workers")
    submit = {**having(job, "submit"), "words": f"--repeatable --workers {len(status['workers'])} "}
    fault = {**status, "kind": "fault", "what": "slow a worker down", "until": status["at"]}
    job.events[:] = [submit, {**status, "moves": 1}, fault]


def take_in_too_many(job):
    having(job, "submit")["words"] = f"--workers {len(with_field(job, 'status', 'workers')['workers']) - 1}"


LIES = {
    "checkpoint_superstep is in the store": [show_an_unsaved_checkpoint],
    "a checkpoint on peers outlives a machine": [
        stage("kill", rollback={"to_superstep": 10}),
        lose_copies_in_an_outage,
        stage("freeze", ["w0", "w1"], {"to_superstep": 39}, machines={"w0": "m0", "w1": "m0"}),
    ],
    "a checkpoint on peers outlives faults that overlap": [
        lose_copies_amid("kill the leader", is_wide=True),
        lose_copies_amid("freeze a worker", ["w0"]),
        stage("cut two workers from all", ["w0", "w1"], {"to_superstep": 10, "at_seconds": 16}),
        lose_copies_amid("cut the whole network", ["w0", "w1", "w2", "w3"], struck=[], is_wide=True),
    ],
    "a checkpoint on peers outlives what the code covers": [lose_work_to("kill", 39)],
    "SIGTERM to all workers loses no work": [lose_work_to("SIGTERM", 49)],
    "the store gets recent checkpoints": [
        lag(lambda n: 1 if n == 29 else 0),
        lag(lambda n: None),
        lag(lambda n: 5 if n > 3 else None, "--checkpoint-every 5"),
    ],
    "a job outlasts a fault that does not heal": [wait_for_the_partition_to_heal],
    "a job's members are at work": [count_a_dead_worker],
    "a job's age is the clock's": [misstate_the_age(28), misstate_the_age(31)],
    "only a job's own history is resumed": [
        resume_what_was_abandoned,
        resume_from_empty_disks,
    ],
    "emptied disks show no checkpoint": [show_a_checkpoint_on_empty_disks],
    "SIGTERM costs no rollback": [stage("SIGTERM", rollback={"to_superstep": 50})],
    "only a rollback redoes supersteps": [
        after_a_move(supersteps_redone=1),
        around_an_upgrade((5, "done", 0), (15, "done", 1)),
        around_an_upgrade((5, "queued", 0), (15, "running", 1)),
        around_an_upgrade((5, "running", 1)),
    ],
    "the superstep falls only with a rollback": [after_a_move(superstep=-1), repeat_a_superstep],
    "a job has no more than its --workers": [take_in_too_many],
    "a repeatable job is not moved by speed": [
        move_a_repeatable_job,
        move_a_repeatable_job_after("kill", "bystander"),
        move_a_repeatable_job_after("kill", "w0", reason="worker w1 is 2 times as slow as the others"),
        move_a_repeatable_job_after("slow a worker down", "w9", lost=["w9"]),
    ],
    "a freeze is noticed soon": [stage("freeze", rollback={"at_seconds": 13.1}), overlook_a_freeze],
    "recovery includes the time to notice": [stage("freeze", recovery_seconds=0.3)],
    "it finishes": [lambda job: job.last("wait").update(code=None)],
    "a job that must fail says why": [
        lambda job: having(job, "status", state="failed").update(reason="lost")
    ],
    "a changed input fails the job": [change_the_input_unnoticed],
    "a sound cluster gives a status": [add_to("unanswered", asked=0, code=1)],
    "the answer is right": [
        lambda job: having(job, "wait", code=0) and job.events.append({"at": 0, "kind": "verify", "code": 1}),
        lambda job: having(job, "answer", program="checksum")["values"].append("another"),
        lambda job: having(job, "answer")["ids"].append("another"),
        lambda job: having(job, "answer", program="pagerank").update(worst_relative_error=2e-9),
        lambda job: having(job, "answer", program="pagerank").update(sum=1 - 2e-9),
        stray_as_heat(2e-6),
        stray_as_heat(2e-13, "--repeatable"),
    ],
    "a scrambled crawl is searched for communities": [skip_the_search],
    "no message is lost or doubled": [lose_a_message],
    "done means written": [mark_late, lambda job: having(job, "http", state="done").update(files=[])],
    "the output only grows, until _SUCCESS": [
        add_a_late_part,
        show_a_passing_part,
        retract_twice_but_say_once,
        replace_a_part_twice_but_say_once,
        retract_a_marked_output,
    ],
    "it resumes from its last checkpoint": [
        lambda job: after_a_checkpoint(job).update(superstep=0),
        restore_too_little,
    ],
    "history is not rewritten": [reopen],
    "the API agrees with the command": [
        reopen_by_http,
        reopen_without_doubt,
        fail_in_doubt,
        reopen_without_asking_the_store,
        cache_a_superstep,
        run_ahead_by_http,
    ],
    "too few workers do not advance": [
        lambda job: after_a_checkpoint(job).update(state="running", workers=[])
    ],
    "a wait has a reason": [lambda job: after_a_checkpoint(job).update(state="paused", reason=None)],
    "a retried submit is one job": [
        lambda job: job.last("submit").update(stdout="another"),
        fail_a_submission("failed"),
        fail_a_submission("done", "so its output is out of date"),
        fail_a_submission("done", "its output is gone"),
        fail_the_first_submission,
    ],
    "a job keeps its id and its folder": [
        lambda job: having(job, "clash", over="id").update(code=0),
        lambda job: having(job, "clash", over="output").update(code=0, wait_code=0),
    ],
    "cancel tells the truth": [
        cancel_in_vain,
        refuse_and_cancel,
        lambda job: (
            having(job, "status", state="cancelled") and job.last("listing").update(files={"part": 1})
        ),
    ],
    "only a fault's victims leave the job": [evict_a_bystander],
    "only a worker's fault rolls a job back": [
        blame_no_worker,
        stage("slow a worker down"),
        stage("kill", ["bystander"]),
        roll_back_twice,
        roll_back_for_a_joiner,
    ],
    "a preemption costs no superstep": [
        preempt_at_a_cost(superstep=49),
        preempt_at_a_cost(supersteps_redone=1),
    ],
    "only a job that is ahead preempts another": [
        preempt_for(priority=0, submitted=5, ended=30),
        preempt_for(priority=1, submitted=15, ended=30),
        preempt_for(priority=2, submitted=5, ended=8),
    ],
    "a job has its history": [lose_the_history, record_no_history, lose_the_time_of_submission],
    "the report's times add up": [lambda job: job.last("wait")["report"]["seconds"].update(total=1e6)],
    "a power cut loses no confirmed file": [lose_the_marker],
    "every fault hit": [lambda job: job.last("fault").update(at=0, job=job.name)],
    "no process dies unasked": [add_to("crash", name="w0", code=101)],
    "no thread panics": [lambda it: having(it, "logs").update(panics=["w0.log: thread 'dial' panicked"])],
    "SIGTERM ends a process with 0 within its notice": [
        lambda cluster: with_field(cluster, "fault", "exits")["exits"].update(w0=[143, 0.1]),
        lambda cluster: with_field(cluster, "fault", "exits")["exits"].update(w0=[0, 21]),
        add_to("fault", until=0, what="SIGTERM", workers=["w0"], exits={"w0": [0, 16]}),
    ],
    "a standby need not wait after SIGTERM": [add_to("fault", until=0, what="SIGTERM", takeover_seconds=60)],
    "the wires are encrypted": [
        lambda cluster: having(cluster, "wiretap")["control"].update(clear=1),
        lambda cluster: (
            having(cluster, "settings", tls="always") and having(cluster, "wiretap")["links"].update(clear=1)
        ),
    ],
    "a worker keeps within its memory": [add_to("memory", peak_bytes={"w0": 101}, limit_bytes=100)],
    "no executor outlives its worker": [lambda cluster: having(cluster, "fault").update(orphans=1)],
    "a stranger gets nothing": [
        lambda cluster: having(cluster, "stranger", tries="http").update(code=200),
        lambda cluster: having(cluster, "stranger", tries="garbage").update(received_bytes=1000),
        lambda cluster: having(cluster, "cluster")["workers"].append("stranger"),
    ],
    "a stranger is shut out": [add_to("stranger", asked=-30, address="a:1", tries="idle", was_closed=False)],
    "no secret is in a log": [lambda cluster: having(cluster, "logs").update(with_secrets=["c0.log"])],
    "the queue is bounded": [
        overfill_the_queue,
        around_an_upgrade((5, "done", 0), queued_at=15),
        around_an_upgrade((5, "queued", 0), queued_at=15),
        around_an_upgrade((5, "running", 0), queued_at=2),
    ],
    "transfers are bounded": [
        raise_the_peak,
        blame_a_zombie(excess=2),
        blame_a_zombie(what="kill"),
        blame_a_zombie(was_lost=False),
        blame_a_zombie(woke_seconds_ago=-1),
        blame_a_zombie(woke_seconds_ago=6),
    ],
    "a prepared graph stays as it is": [
        lambda cluster: having(cluster, "prepared").update(version="another")
    ],
    "retention is kept": [forget_all_at_once, never_expire],
    "an ended job leaves the store": [
        leave_checkpoints,
        never_sweep("code/0"),
        never_sweep("graph/1-0"),
        blame_a_freeze(is_wide=True, is_long_over=True),
        blame_a_freeze(is_wide=False, is_long_over=False),
        blame_a_freeze_before_the_job,
    ],
    "repeatable jobs give the same bits": [add_unequal_twins],
    "no upload is left behind": [
        leave_an_upload("SIGTERM", is_a_member=True),
        leave_an_upload("kill", is_a_member=False),
        leave_an_upload("cut a worker from its peers", is_a_member=True),
        leave_an_upload("cut a worker from the store", is_a_member=False),
        add_to("uploads", shows_canary=False, left={}),
    ],
}
