"""What is promised of a job whose cluster comes back to health, as checks on its record.

Each check yields the evidence against its promise. Evidence that is missing counts against it too.
"""

import itertools
import json
import math
import re

from records import ENDED

SUCCESS = "_SUCCESS"
# Reports that were on their way when a job paused may still arrive for this long.
PAUSE_SETTLING_SECONDS = 1
FLOAT_BOUND = 1e-9
MOST_SPANS = 1024
QUEUE_IS_FULL = "the cluster is full, and so is its queue"


def is_cancelled(job):
    return job.last("status").get("state") == "cancelled" and job.of("cancel")


def doom(job):
    """The superstep in which its program was told to raise at vertex 0, unless it was cancelled first."""
    found = re.search(r"--doom (\d+)", job.last("submit").get("words", ""))
    return found and not is_cancelled(job) and found[1]


def was_damaged(job, by):
    """A checkpoint that is damaged gives way to the one before."""
    return any(fault.get("damaged") == job.name and fault["at"] <= by for fault in job.of("fault"))


def finishes(job):
    ends = job.last("wait").get("code"), job.last("status").get("state")
    if ends != ((1, "cancelled") if is_cancelled(job) else (1, "failed") if doom(job) else (0, "done")):
        yield f"wait gave {ends[0]} {job.last('wait').get('stderr', '')}, and then {job.last('status')}"


def fails_clearly(job):
    reason, files = job.last("status").get("reason") or "", job.last("listing").get("files")
    if doom(job) and (
        files or not all(it in reason for it in ["doomed", f"vertex 0 in superstep {doom(job)}"])
    ):
        yield f"its reason was {reason!r}, and its output held {files}"


def status_is_given(job):
    for reply in job.of("unanswered"):
        if not any(it.get("is_wide") or it["job"] for it in job.faults_in(reply["asked"], reply["at"], 5)):
            yield str(reply)


def answer_is_right(job):
    if not (job.of("verify") or job.of("answer") or is_cancelled(job) or doom(job)):
        yield "nobody looked at the answer"
    yield from (f"verify gave {it}" for it in job.of("verify") if it["code"] != 0)
    for answer in job.of("answer"):
        report = job.last("wait")["report"]
        if "ids" not in answer or len(set(answer["ids"])) > 1:
            yield f"the rows are not the vertices, once each: {answer}"
        elif (report["vertices"], report["edges"]) != (answer["vertices"], answer["edges"]):
            yield f"{report} is not of the graph of {answer}"
        elif answer["program"] not in ["pagerank", "katz"]:
            yield from [f"the values differ: {answer}"] * (len(set(answer["values"])) > 1)
        elif not answer["worst_relative_error"] <= FLOAT_BOUND:
            yield f"a value is too far out: {answer}"
        elif answer["program"] == "pagerank" and not abs(answer["sum"] - 1) <= FLOAT_BOUND:
            yield f"the ranks do not sum to 1: {answer}"


def messages_add_up(job):
    """These programs send along every edge in every superstep but the last."""
    if is_cancelled(job) or doom(job):
        return
    report = job.last("wait").get("report", {})
    counts = [report.get("messages_sent"), report.get("messages_received")]
    words = job.last("submit").get("words", "")
    if words.startswith(("pagerank", "checksum")) or job.last("answer").get("program") in ["katz", "stir"]:
        counts.append((report.get("edges") or 0) * (report.get("superstep") or 0))
    if len(set(counts)) > 1:
        yield f"sent, received and due: {counts}"


def done_means_written(job):
    """The recorder lists the output after a status that says so, and before it notes the end of `wait`."""
    files, is_done = {}, False
    for event in job.events:
        if event["kind"] == "listing":
            files = event["files"]
        elif event["kind"] == "wait" and event["code"] == 0 or event["kind"] == "status" and is_done:
            yield from [f"the job was done, and the output held {list(files)}"] * (SUCCESS not in files)
        elif event["kind"] == "http" and event.get("state") == "done" and SUCCESS not in event["files"]:
            yield f"the API said done, and the output then held {event['files']}"
        is_done |= event["kind"] == "status" and event["state"] == "done"
    for status, listing in itertools.product(job.of("status"), job.of("listing")):
        if status["state"] == "done" and listing["at"] > status["at"] and SUCCESS not in listing["files"]:
            yield f"after {brief(status)} the output held {list(listing['files'])}"


def output_only_grows(job):
    for listing in job.of("listing"):
        for name, (size, _) in listing["files"].items():
            if not re.fullmatch(r"part-[^/]*\.(parquet|tsv|csv)", name) and (name, size) != (SUCCESS, 0):
                yield f"{name} is neither a part nor an empty {SUCCESS}"
    for before, after in job.changes("listing"):
        for name, file in before["files"].items():
            if after["files"].get(name) != file:
                yield f"{name} changed or went away"
        if SUCCESS in before["files"] and after["files"].keys() - before["files"].keys():
            yield f"a file came after {SUCCESS}"


def resumes_from_checkpoint(job):
    for before, after in job.changes("status"):
        saved, saved_after = before["checkpoint_superstep"], after["checkpoint_superstep"]
        if was_damaged(job, after["at"]):
            continue
        if saved is not None and (saved_after is None or min(saved_after, after["superstep"]) < saved):
            yield f"{brief(before)}, then {brief(after)}"


def is_undone(before, after):
    has_come_back = before["state"] != after["state"] and (
        before["state"] in ENDED or after["state"] == "queued"
    )
    return has_come_back or after["attempt"] < before["attempt"]


def history_stands(job):
    yield from (f"{brief(a)}, then {brief(b)}" for a, b in job.changes("status") if is_undone(a, b))


def api_agrees(job):
    """A leader that is cut off from the store may go on answering with what it last knew."""
    for reply in job.of("http"):
        before, host = job.status_at(reply["asked"]), reply["address"].rpartition(":")[0]
        faults = job.faults_in(reply["asked"], reply["at"], lasting_seconds=2)
        if not before or any(
            it["what"].startswith("cut") and host in it.get("addresses", []) for it in faults
        ):
            continue
        if reply["code"] != 200 or is_undone(before, reply):
            yield f"the command gave {brief(before)}, and then the API {reply}"
        elif was_damaged(job, reply["at"]):
            continue
        elif (reply["checkpoint_superstep"] or 0) < (before["checkpoint_superstep"] or 0):
            yield f"the command gave {brief(before)}, and then the API the older checkpoint of {reply}"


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
        if is_short and has_advanced:
            yield f"{brief(first)}, then {brief(last)}"


def gives_reasons(job):
    for status in job.of("status") + job.of("http"):
        if status.get("state") in ["queued", "recovering", "paused", "failed"] and not status["reason"]:
            yield brief(status)


def is_one_job(job):
    """A submission may fail for a full queue, until it has been accepted, or for a fault."""
    accepted = []
    for submit in job.of("submit"):
        is_full = QUEUE_IS_FULL in submit.get("stderr", "") and not accepted
        faults = job.faults_in(submit.get("asked", 0), submit["at"], lasting_seconds=5)
        if submit["code"] == 0:
            accepted.append(submit["stdout"])
        elif not is_full and not any(fault.get("is_wide") for fault in faults):
            yield f"submit gave {submit}"
    if len(accepted) < 2 or set(accepted) != {job.name}:
        yield f"submit gave {accepted}"


def keeps_its_id_and_folder(job):
    for clash in job.of("clash"):
        if clash["code"] == 0 and (clash["over"] == "id" or clash["wait_code"] != 1):
            yield f"another job got its {clash['over']}: {clash}"


def cancel_tells_the_truth(job):
    state = job.last("status").get("state")
    for cancel in job.of("cancel"):
        too_late = cancel["code"] == 409 or "cannot be cancelled" in cancel.get("stderr", "")
        if (
            cancel["code"] in [0, 200]
            and state != "cancelled"
            or too_late
            and state not in ["done", "failed"]
        ):
            yield f"{cancel}, and in the end the job was {state}"
        if (
            cancel["code"] not in [0, 200]
            and not too_late
            and not job.faults_in(cancel["asked"], cancel["at"], 5)
        ):
            yield f"{cancel}, with no fault about"
    if state == "cancelled" and (files := job.last("listing").get("files")):
        yield f"the cancelled job left {list(files)}"


def only_victims_leave(job):
    for before, after in job.changes("status"):
        victims = {
            worker for fault in job.faults_in(before["at"], after["at"]) for worker in fault["workers"]
        }
        innocent = set(before["workers"]) - set(after["workers"]) - victims
        if innocent and after["state"] != "cancelled" and before["state"] not in ENDED:
            yield f"{sorted(innocent)} left at {brief(after)}"


def only_a_workers_fault_rolls_back(job):
    """So a coordinator or a store that goes away does not, nor does a stranger."""
    for before, after in job.changes("status"):
        faults = job.faults_in(before["at"], after["at"])
        if after["attempt"] > before["attempt"] and not any(fault["workers"] for fault in faults):
            yield f"{brief(before)}, then {brief(after)}, amid {[fault['what'] for fault in faults]}"


def has_its_history(job):
    """Until its retention is over. The recorder asks at the job's end, and again at the audit's."""
    report, retention = (
        job.last("wait").get("report", {}),
        job.last("settings").get("retention_seconds", math.inf),
    )
    for history in job.of("history"):
        if history["at"] > (report.get("ended_unix_seconds") or math.inf) + retention:
            continue
        if history["code"] != 200 or history["spans"] > MOST_SPANS:
            yield f"its history was {history}"
            continue
        for attempt, to_superstep in [] if was_damaged(job, history["at"]) else history["rollbacks"]:
            earlier = (it["checkpoint_superstep"] or 0 for it in job.of("status") if it["attempt"] < attempt)
            if (to_superstep or 0) < (saved := max(earlier, default=0)):
                yield f"attempt {attempt} went back to {to_superstep}, past the checkpoint of {saved}"


def times_add_up(job):
    if seconds := job.last("wait").get("report", {}).get("seconds"):
        parts = [seconds[name] for name in ["load", "compute", "recovery", "write"]]
        if min(parts) < 0 or abs(sum(parts) - seconds["total"]) > 0.01:
            yield f"its seconds are {seconds}"


def power_cut_loses_nothing_confirmed(job):
    """A later checkpoint or log entry may have been on its way. The statuses show that the log has stood."""
    for cut in job.of("power"):
        saved = job.status_at(job.last("fault")["at"]).get("checkpoint_superstep")
        confirmed = rf"output/|store/jobs/[^/]+/(input-|graph/|checkpoints/\d+-{saved}/)"
        if lost := [name for name in cut["lost"] if re.match(confirmed, name)]:
            yield f"{len(lost)} files were lost, such as {lost[:3]}"


def faults_hit(job):
    """A promise of the experiment, for the faults that name this job. Without it the others are idle."""
    for fault in (it for it in job.of("fault") if it["job"]):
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
    "it finishes": finishes,
    "a program that raises says where": fails_clearly,
    "a sound cluster gives a status": status_is_given,
    "the answer is right": answer_is_right,
    "no message is lost or doubled": messages_add_up,
    "done means written": done_means_written,
    "the output only grows, until _SUCCESS": output_only_grows,
    "it resumes from its last checkpoint": resumes_from_checkpoint,
    "history is not rewritten": history_stands,
    "the API agrees with the command": api_agrees,
    "too few workers do not advance": too_few_stand_still,
    "a wait has a reason": gives_reasons,
    "a retried submit is one job": is_one_job,
    "a job keeps its id and its folder": keeps_its_id_and_folder,
    "cancel tells the truth": cancel_tells_the_truth,
    "only a fault's victims leave the job": only_victims_leave,
    "only a worker's fault rolls a job back": only_a_workers_fault_rolls_back,
    "a job has its history": has_its_history,
    "the report's times add up": times_add_up,
    "a power cut loses no confirmed file": power_cut_loses_nothing_confirmed,
    "every fault hit": faults_hit,
}


def brief(status):
    return json.dumps({**status, "workers": len(status.get("workers", []))})
