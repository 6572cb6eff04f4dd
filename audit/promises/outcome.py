"""What is promised of how a job ends and what it leaves, if its cluster comes back to health."""

import itertools
import re

from records import SUCCESS, Job, brief

from .findings import CASE, cases

FLOAT_BOUND = 1e-9
# What `heat` declares, and what ordinary arithmetic leaves of it if nothing is rounded.
DECLARED_BOUND, UNROUNDED_BOUND = 1e-6, 1e-13
QUEUE_IS_FULL = "the cluster is full, and so is its queue"
RETRACTION = "so the output is written again"


def is_cancelled(job):
    return job.last("status").get("state") == "cancelled" and job.of("cancel")


def cause_of_failure(job):
    """What the reason must say, if the job has failed by its user's doing."""
    words = job.last("submit").get("words", "")
    if is_cancelled(job):
        return None
    if doom := re.search(r"--doom (\d+)", words):
        return ["did not return" if "--hangs" in words else "doomed", f"vertex 0 in superstep {doom[1]}"]
    if job.of("change") and job.last("status").get("state") == "failed":
        return ["has changed since the job listed it"]
    return None


def finishes(job):
    ends = job.last("wait").get("code"), job.last("status").get("state")
    due = (1, "cancelled") if is_cancelled(job) else (1, "failed") if cause_of_failure(job) else (0, "done")
    yield CASE
    if ends != due:
        yield f"wait gave {ends[0]} {job.last('wait').get('stderr', '')}, and then {job.last('status')}"


def fails_clearly(job):
    yield from cases(cause_of_failure(job))
    reason, files = job.last("status").get("reason") or "", job.last("listing").get("files")
    if (cause := cause_of_failure(job)) and (files or not all(words in reason for words in cause)):
        yield f"its reason was {reason!r}, and its output held {files}"


def notices_changed_input(job):
    """A change that comes while the job writes may be too late. The answer must then be the first input's."""
    for change, status in itertools.product(job.of("change"), job.of("status")):
        was_in_time = status.get("asked", status["at"]) > change["at"] and status["state"] == "running"
        yield from cases(was_in_time)
        if was_in_time and job.last("status")["state"] == "done":
            yield f"it is done, though the input had changed before {brief(status)}"


def float_bound(job, program):
    if program != "heat":
        return FLOAT_BOUND
    return UNROUNDED_BOUND if "--repeatable" in job.last("submit")["words"] else DECLARED_BOUND


def answer_is_right(job):
    yield from cases(job.of("verify") or job.of("answer"))
    if not (job.of("verify") or job.of("answer") or is_cancelled(job) or cause_of_failure(job)):
        yield "nobody looked at the answer"
    yield from (f"verify gave {it}" for it in job.of("verify") if it["code"] != 0)
    for answer in job.of("answer"):
        report = job.last("wait")["report"]
        if "ids" not in answer or len(set(answer["ids"])) > 1:
            yield f"the rows are not the vertices, once each: {answer}"
        elif (report["vertices"], report["edges"]) != (answer["vertices"], answer["edges"]):
            yield f"{report} is not of the graph of {answer}"
        elif answer["program"] not in ["pagerank", "katz", "heat"]:
            yield from [f"the values differ: {answer}"] * (len(set(answer["values"])) > 1)
        elif not answer["worst_relative_error"] <= float_bound(job, answer["program"]):
            yield f"a value is too far out: {answer}"
        elif answer["program"] == "pagerank" and not abs(answer["sum"] - 1) <= FLOAT_BOUND:
            yield f"the ranks do not sum to 1: {answer}"


def looks_for_communities(job):
    """Otherwise right answers on the crawl say nothing of renumbering. A new leader may lack phases."""
    report = job.last("wait").get("report", {})
    if report.get("state") != "done" or "/inputs/crawl" not in job.last("submit")["words"]:
        return
    # The page on input asks for 32 edges for each pair of partitions, and each worker has 16 partitions.
    found = re.search(r"--workers (\d+)", job.last("submit")["words"])
    if found and report["edges"] < 32 * (16 * int(found[1])) ** 2:
        return
    has_had_one_leader = not any(fault.get("is_wide") for fault in job.hits())
    yield from cases(has_had_one_leader)
    if has_had_one_leader and not report["phases"].get("regions"):
        yield f"its phases were {report['phases']}"


def messages_add_up(job):
    """These programs send along every edge in every superstep but the last."""
    if is_cancelled(job) or cause_of_failure(job):
        return
    report = job.last("wait").get("report", {})
    counts = [report.get("messages_sent"), report.get("messages_received")]
    words = job.last("submit").get("words", "")
    if words.startswith(("pagerank", "checksum")) or job.last("answer").get("program") in [
        "katz",
        "stir",
        "letters",
        "heat",
    ]:
        counts.append((report.get("edges") or 0) * (report.get("superstep") or 0))
    yield from cases(any(counts))
    if len(set(counts)) > 1:
        yield f"sent, received and due: {counts}"


def done_means_written(job):
    """The recorder lists the output after a status that says so, and before it notes the end of `wait`."""
    yield from cases(job.last("wait").get("code") == 0)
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
        # Hashing takes time, so a listing that ends after the status may have begun before the commit.
        began = listing.get("asked", listing["at"])
        if status["state"] == "done" and began > status["at"] and SUCCESS not in listing["files"]:
            yield f"after {brief(status)} the output held {list(listing['files'])}"


def count_retractions(job: Job) -> int:
    """Each begins an attempt, whose reason says so. The statuses serve if the history is gone."""
    events = job.history() or job.of("status")
    return len({it["attempt"] for it in events if RETRACTION in (it.get("reason") or "")})


def output_only_grows(job):
    """Before the marker, parts may go once for each commit that the job says it has retracted."""
    yield from cases(any(it["files"] for it in job.of("listing")))
    for listing in job.of("listing"):
        for name, (size, _) in listing["files"].items():
            if not re.fullmatch(r"part-[^/]*\.(parquet|tsv|csv)", name) and (name, size) != (SUCCESS, 0):
                yield f"{name} is neither a part nor an empty {SUCCESS}"
    retractions, retracted = count_retractions(job), set()
    for before, after in job.changes("listing"):
        gone = [name for name, file in before["files"].items() if after["files"].get(name) != file]
        kept = before["files"].keys() - gone
        if not retracted.issuperset(gone):
            retractions -= 1
            # The listing before may have missed the commit's last parts.
            retracted = after["files"].keys() - gone if kept else set()
        elif after["files"].keys() != kept:
            # The next commit has begun, so this retraction excuses nothing more.
            retracted = set()
        if gone and (retractions < 0 or SUCCESS in before["files"]):
            yield f"{gone[0]} changed or went away"
        if SUCCESS in before["files"] and after["files"].keys() - before["files"].keys():
            yield f"a file came after {SUCCESS}"


def is_rightly_unsuccessful(job, submit):
    """Whether a submission has given the job, but with exit code 1 for a reason that the record bears out."""
    state, said = job.last("status").get("state"), submit.get("stderr", "")
    is_repeated = submit is not job.of("submit")[0]
    says_so = re.search(rf"is an earlier job, .* and is {state}$", said, re.M)
    if submit["code"] != 1 or not is_repeated or not says_so:
        return False
    is_changed = any(change["asked"] < submit["at"] for change in job.of("change"))
    return state in ["failed", "cancelled"] or is_changed and "so its output counts as out of date" in said


def is_one_job(job):
    """A submission may fail for a full queue, until it has been accepted, or for a fault."""
    accepted = []
    for submit in job.of("submit"):
        is_full = QUEUE_IS_FULL in submit.get("stderr", "") and not accepted
        faults = job.faults_in(submit.get("asked", 0), submit["at"], lasting_seconds=5)
        if submit["code"] == 0 or is_rightly_unsuccessful(job, submit):
            accepted.append(submit["stdout"])
        elif not is_full and not any(fault.get("is_wide") for fault in faults):
            yield f"submit gave {submit}"
    yield CASE
    if len(accepted) < 2 or set(accepted) != {job.name}:
        yield f"submit gave {accepted}"


def keeps_its_id_and_folder(job):
    yield from cases(job.of("clash"))
    for clash in job.of("clash"):
        if clash["code"] == 0 and (clash["over"] == "id" or clash["wait_code"] != 1):
            yield f"another job got its {clash['over']}: {clash}"


def cancel_tells_the_truth(job):
    yield from cases(job.of("cancel"))
    state = job.last("status").get("state")
    for cancel in job.of("cancel"):
        error = cancel.get("stderr", "")
        too_late = cancel["code"] == 409 or "cannot be cancelled" in error or "too late to cancel" in error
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


def power_cut_loses_nothing_confirmed(job):
    """A later checkpoint or log entry may have been on its way. The statuses show that the log has stood."""
    yield from cases(job.of("power"))
    for cut in job.of("power"):
        saved = job.status_at(job.last("fault")["at"]).get("checkpoint_superstep")
        confirmed = rf"output/|store/jobs/[^/]+/(input-|graph/|checkpoints/\d+-{saved}/)"
        if lost := [name for name in cut["lost"] if re.match(confirmed, name)]:
            yield f"{len(lost)} files were lost, such as {lost[:3]}"


PROMISES = {
    "it finishes": finishes,
    "a job that must fail says why": fails_clearly,
    "the answer is right": answer_is_right,
    "a scrambled crawl is searched for communities": looks_for_communities,
    "no message is lost or doubled": messages_add_up,
    "done means written": done_means_written,
    "the output only grows, until _SUCCESS": output_only_grows,
    "a retried submit is one job": is_one_job,
    "a job keeps its id and its folder": keeps_its_id_and_folder,
    "cancel tells the truth": cancel_tells_the_truth,
    "a power cut loses no confirmed file": power_cut_loses_nothing_confirmed,
    "a changed input fails the job": notices_changed_input,
}
