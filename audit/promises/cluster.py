"""What is promised of a cluster as a whole."""

import itertools
import math
import re

from records import VERDICT_TIMEOUTS

from .findings import CASE, cases

WORKERS_NOTICE_SECONDS, COORDINATORS_NOTICE_SECONDS = 15, 20
# The documents say 10 s. The rest is for a loaded machine, on both sides of the connection.
SHUT_OUT_SECONDS = 15
# An alert of TLS, and no more.
MOST_BYTES_TO_A_STRANGER = 64
# For a sweep that has begun to get through.
SWEEPING_SECONDS = 2


def sweep_seconds(cluster):
    """A sweep comes every tenth of the retention, from a second to an hour."""
    retention = cluster.last("settings").get("retention_seconds", math.inf)
    return min(max(retention / 10, 1), 3600) + SWEEPING_SECONDS


def nothing_crashes(cluster):
    yield from cases(cluster.of("logs"))
    yield from (f"{it['name']} exited with {it['code']} unasked" for it in cluster.of("crash"))


def nothing_panics(cluster):
    """A thread can panic and leave its process running."""
    yield from cases(any("panics" in it for it in cluster.of("logs")))
    yield from (line for logs in cluster.of("logs") for line in logs.get("panics", []))


def sigterm_ends_well(cluster):
    for fault in cluster.of("fault"):
        for name, (code, seconds) in fault.get("exits", {}).items():
            is_worker = name in fault.get("workers", [])
            yield CASE
            if code != 0 or seconds > (WORKERS_NOTICE_SECONDS if is_worker else COORDINATORS_NOTICE_SECONDS):
                yield f"{name} exited with {code} after {seconds} s: {fault}"


def standby_does_not_wait(cluster):
    for fault in (it for it in cluster.of("fault") if it.get("takeover_seconds") is not None):
        others = [it for it in cluster.faults_in(fault["at"], fault["until"], 0) if it is not fault]
        yield from cases(not others)
        if fault["takeover_seconds"] >= cluster.failure_timeout_seconds() and not others:
            yield str(fault)


def wires_are_encrypted(cluster):
    """With `--tls never` the links must be seen to be clear, or the wiretap has shown nothing."""
    yield from cases(cluster.of("wiretap"))
    for tap in cluster.of("wiretap"):
        is_clear = cluster.last("settings")["tls"] == "never"
        if tap["control"]["clear"] or not tap["links"]["packets"] or bool(tap["links"]["clear"]) != is_clear:
            yield f"{tap}, with --tls {cluster.last('settings')['tls']}"


def memory_holds(cluster):
    for gauge in cluster.of("memory"):
        for name, peak in gauge["peak_bytes"].items():
            yield CASE
            if not 0 < peak <= gauge["limit_bytes"]:
                yield f"{name} held up to {peak} bytes, with a limit of {gauge['limit_bytes']}"


def no_orphans(cluster):
    yield from cases(any("orphans" in it for it in cluster.of("fault")))
    yield from (str(fault) for fault in cluster.of("fault") if fault.get("orphans"))


def strangers_get_nothing(cluster):
    yield from cases(cluster.of("stranger"))
    for tried in cluster.of("stranger"):
        is_let_in = (
            tried.get("code") not in [0, 401, 403] if tried["tries"] == "http" else tried.get("code") == 0
        )
        if is_let_in or tried.get("stdout") or tried.get("received_bytes", 0) > MOST_BYTES_TO_A_STRANGER:
            yield str(tried)
    for view in cluster.of("cluster"):
        if "stranger" in [*view["workers"], *view["jobs"]]:
            yield f"a stranger is in {view}"


def strangers_are_shut_out(cluster):
    for tried in (it for it in cluster.of("stranger") if "was_closed" in it):
        faults, host = cluster.faults_in(tried["asked"], tried["at"], 0), tried["address"].rpartition(":")[0]
        is_excused = any(host in fault.get("addresses", [host]) for fault in faults)
        yield from cases(not is_excused)
        if not is_excused and (not tried["was_closed"] or tried["at"] - tried["asked"] > SHUT_OUT_SECONDS):
            yield str(tried)


def logs_keep_secrets(cluster):
    yield from cases(cluster.of("logs"))
    yield from (f"a secret is in {it['with_secrets']}" for it in cluster.of("logs") if it["with_secrets"])


def queue_is_bounded(cluster):
    """A migration puts the jobs that had started back into the queue, whatever its bound."""
    requeued_at = {name: job.requeued_at() for name, job in cluster.jobs.items()}
    bound = cluster.last("settings").get("max_queued_jobs", math.inf)
    for view in cluster.of("cluster"):
        queued = [name for name, state in view["jobs"].items() if state == "queued"]
        yield from cases(len(queued) >= bound)
        if sum(view["at"] < requeued_at.get(name, math.inf) for name in queued) > bound:
            yield str(view)


def woken_between(cluster, before, after):
    """The workers that a leader lacked in one view, for a freeze or a cut that was over by its next."""
    faults = cluster.faults_in(before["asked"], before["at"], cluster.failure_timeout_seconds())
    undone = [it for it in faults if it["what"].startswith(("freeze", "cut")) and it["until"] <= after["at"]]
    return {worker for fault in undone for worker in fault["workers"]} - set(before["workers"])


def transfers_are_bounded(cluster):
    """A lost worker that wakes may finish one on top. The count is a peak, so it is judged when it moves."""
    bound, last_views = cluster.last("settings").get("max_store_transfers", math.inf), {}
    for view in cluster.of("cluster"):
        before, peak = last_views.get(view["address"]), view["peak_store_transfers"]
        last_views[view["address"]] = view
        if before and before["peak_store_transfers"] == peak:
            continue
        woken = woken_between(cluster, before, view) if before else set()
        yield from cases(peak and bound < math.inf)
        if peak > bound + len(woken):
            yield f"{view}, after {sorted(woken)} woke"


def prepared_graph_stays(cluster):
    yield from cases(cluster.of("prepared")[1:])
    yield from (f"{a}, then {b}" for a, b in cluster.changes("prepared") if a["version"] != b["version"])


def retention_is_kept(cluster):
    retention = cluster.last("settings").get("retention_seconds", math.inf)
    for end in cluster.of("end"):
        for name, job in cluster.jobs.items():
            ended = job.last("wait").get("report", {}).get("ended_unix_seconds") or math.inf
            calm_since = max([ended + retention, *(fault["until"] for fault in cluster.of("fault"))])
            has_history = any(file.startswith(f"history/{name}/") for file in end["store"])
            yield CASE
            if end["at"] < ended + retention and name not in end["jobs"]:
                yield f"{name} was no longer listed {end['at'] - ended:.0f} s after its end"
            if end["asked"] > calm_since + sweep_seconds(cluster) and (name in end["jobs"] or has_history):
                yield f"{name} was still listed, or had its history, {end['at'] - ended:.0f} s after its end"


def held_up_until(job, ended):
    """When a write may last land, for each freeze or cut that held the job's own processes near its end."""
    members = {worker for status in job.of("status") for worker in status["workers"]}
    # A member that was lost before the first status is only in the history.
    members |= {worker for event in job.history() or [] for worker in event.get("lost", [])}
    for fault in job.faults_in(ended, ended):
        is_its_own = fault.get("is_wide") or members & set(fault["workers"])
        is_in_its_life = fault["until"] >= job.of("submit")[0]["asked"]
        if is_its_own and is_in_its_life and fault["what"].startswith(("freeze", "cut")):
            yield fault["until"] + VERDICT_TIMEOUTS * job.failure_timeout_seconds()


def ended_jobs_leave_the_store(cluster):
    """What comes late stays until the next sweep: code sent again, or a write that was frozen or cut off."""
    for end, (name, job) in itertools.product(cluster.of("end"), cluster.jobs.items()):
        ended = job.last("wait").get("report", {}).get("ended_unix_seconds") or math.inf
        yield from cases(ended < end["at"])
        code_sent = [it["at"] for it in job.of("submit") if it["at"] > ended]
        for file in (it for it in end["store"] if it.startswith(f"jobs/{name}/")):
            arrivals = code_sent if file.startswith(f"jobs/{name}/code/") else held_up_until(job, ended)
            if all(end["asked"] > arrival + sweep_seconds(cluster) for arrival in arrivals):
                yield f"{name} left {file}"


def way_of_summing(job):
    """All that may change a repeatable job's bits, or None unless the record shows that it held."""
    words, report = job.last("submit").get("words", ""), job.last("wait").get("report", {})
    if "--repeatable" not in words or "values" not in job.last("answer"):
        return None
    count = int(re.search(r"--workers (\d+)", words)[1])
    working = [it for it in job.of("status") if it["state"] in ["loading", "running", "writing"]]
    if len({(it["attempt"], it.get("moves")) for it in working}) < report["attempt"] + report.get("moves", 0):
        return None
    sizes = job.last("settings").get("machine_sizes", [])
    machines = {f"w{n}": it for n, it in enumerate(m for m, size in enumerate(sizes) for _ in range(size))}
    machines |= {name: it for status in job.of("status") for name, it in status.get("machines", {}).items()}
    if any(len({machines.get(name, name) for name in it["workers"]}) != count for it in working):
        return None
    return words.partition(" --workers")[0], count, report.get("exchange")


def twins(cluster):
    """The groups of repeatable jobs that must agree in every bit."""
    groups = {}
    for job in cluster.jobs.values():
        groups.setdefault(way_of_summing(job), []).append(job)
    return [jobs for way, jobs in groups.items() if way and len(jobs) > 1]


def repeatable_jobs_agree(cluster):
    for jobs in twins(cluster):
        yield CASE
        bits = {job.name: job.last("answer")["values"][0] for job in jobs}
        yield from [f"their values hash to {bits}"] * (len(set(bits.values())) > 1)


def may_leave_an_upload(job):
    """Only a member that is killed, frozen or cut off from the bucket may have begun one unrecorded."""
    members = {worker for status in job.of("status") for worker in status["workers"]}
    faults = job.faults_in(job.of("submit")[0].get("asked", 0), job.last("wait").get("at", math.inf), 0)
    causes = (
        "kill",
        "freeze",
        "cut a worker from the store",
        "cut a worker from all",
        "cut a machine from all",
    )
    return any(it["what"].startswith(causes) and members & set(it["workers"]) for it in faults)


def uploads_are_freed(cluster):
    yield from cases(cluster.of("uploads"))
    for uploads in cluster.of("uploads"):
        yield from ["the listing of uploads missed the recorder's own"] * (not uploads["shows_canary"])
        for url, names in uploads["left"].items():
            if not any(may_leave_an_upload(cluster.jobs[name]) for name in names):
                yield f"{url} was left by one of {names}"


PROMISES = {
    "no process dies unasked": nothing_crashes,
    "no thread panics": nothing_panics,
    "SIGTERM ends a process with 0 within its notice": sigterm_ends_well,
    "a standby need not wait after SIGTERM": standby_does_not_wait,
    "the wires are encrypted": wires_are_encrypted,
    "a worker keeps within its memory": memory_holds,
    "no executor outlives its worker": no_orphans,
    "a stranger gets nothing": strangers_get_nothing,
    "a stranger is shut out": strangers_are_shut_out,
    "no secret is in a log": logs_keep_secrets,
    "the queue is bounded": queue_is_bounded,
    "transfers are bounded": transfers_are_bounded,
    "a prepared graph stays as it is": prepared_graph_stays,
    "retention is kept": retention_is_kept,
    "an ended job leaves the store": ended_jobs_leave_the_store,
    "repeatable jobs give the same bits": repeatable_jobs_agree,
    "no upload is left behind": uploads_are_freed,
}
