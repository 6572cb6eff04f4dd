"""What is promised of jobs that compete for workers."""

import itertools
import math
import re

from records import brief

from .findings import CASE


def priority(job):
    found = re.search(r"--priority (\d+)", job.last("submit")["words"])
    return int(found[1]) if found else 0


def may_be_ahead(other, job):
    """Of two jobs with the same priority whose submissions overlapped, either may be ahead."""
    accepted = next((it["at"] for it in job.of("submit") if it["stdout"] == job.name), math.inf)
    return (-priority(other), other.of("submit")[0]["asked"]) < (-priority(job), accepted)


def only_a_job_ahead_preempts(cluster):
    """The other job must also have been open during the attempt that it ended."""
    for job in cluster.jobs.values():
        for attempt, name in job.preemptions():
            yield CASE
            # A rival is submitted after the job that it imitates, with no priority, and has no record.
            other = cluster.jobs.get(name.removesuffix("-rival"))
            if not other or not may_be_ahead(other, job):
                yield f"{job.name} made room for {name}, which was not ahead of it"
                continue
            earlier = [it for it in job.of("status") if it["attempt"] < attempt or it["state"] == "queued"]
            began = [job.of("submit")[0], *earlier][-1]["asked"]
            if (other.last("wait").get("report", {}).get("ended_unix_seconds") or math.inf) < began:
                yield f"attempt {attempt} of {job.name} made room for {name}, which had ended"


def preemption_costs_no_superstep(job):
    preempted = {attempt for attempt, _ in job.preemptions()}
    statuses = (it for it in job.of("status") if it["state"] in ["running", "done"])
    for before, after in itertools.pairwise(statuses):
        ended = set(range(before["attempt"], after["attempt"]))
        if not ended or ended - preempted or job.faults_in(before["asked"], after["at"], 0):
            continue
        yield CASE
        has_redone = after["supersteps_redone"] > before["supersteps_redone"]
        if has_redone or after["superstep"] < before["superstep"]:
            yield f"{brief(before)}, then {brief(after)}"


OF_A_JOB = {"a preemption costs no superstep": preemption_costs_no_superstep}
OF_A_CLUSTER = {"only a job that is ahead preempts another": only_a_job_ahead_preempts}
