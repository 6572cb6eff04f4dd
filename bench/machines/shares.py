"""Verifying an answer on all machines at once.

Each machine knows the jobs of its series from the start, and makes up its own `verify` command for them. When a
job's output is complete, the machine checks its share and leaves a note in the store. The driver combines the notes.
"""

import json
import shutil
import subprocess
import time

import fleet
import steps

LOOK_EVERY_SECONDS = 2
# Every machine can quickly find the ranks of copies of a graph, and the components of generated duplicates.
# `empty` has a graph of its own.
STEPS = {name: job for name, job in steps.JOBS.items() if (job.program == "pagerank" and name != "empty") or name == "duplicates"}


def note_path(job_id, index):
    return f"notes/shares/{job_id}/{index}"


def follow_series(options):
    gateway = fleet.gateway_for(options, options.machines.index(options.host))
    waiting = {f"{series}-{name}": job for series in options.series for name, job in STEPS.items() if name in options.steps}
    while waiting:
        time.sleep(LOOK_EVERY_SECONDS)
        for job_id in list(waiting):
            if fleet.s3(gateway, "HEAD", f"answers/{job_id}/_SUCCESS")[0] == 200:
                verify_own_share(options, gateway, job_id, waiting.pop(job_id))


def verify_own_share(options, gateway, job_id, job):
    index = options.machines.index(options.host)
    cache = options.cache or options.scratch / "answers"
    # Of emulated machines, which share a cache and a binary, only the first computes the base graph's ranks.
    verifier = options.verifier or options.binary
    words = ["flock", shutil.which(verifier), "nice", verifier, "verify", job.program, *job.options]
    words += ["--iterations", options.iterations or job.iterations] if job.iterations else []
    words += ["--input", options.verify_input, "--output", f"s3://answers/{job_id}", "--cache", cache]
    words += ["--share", f"{index}/{len(options.machines)}"]
    result = subprocess.run(list(map(str, words)), env=fleet.environment(gateway), capture_output=True, text=True)
    failure = f"{options.host}: verify exited with {result.returncode}: {result.stderr[-1000:]}"
    note = json.dumps({"failure": failure} if result.returncode else {"summary": result.stdout})
    fleet.wait_until(lambda: fleet.s3(gateway, "PUT", note_path(job_id, index), note)[0] == 200, 60)


def forget_notes(options, job_id):
    """The notes of an earlier job with the same name must not vouch for this one."""
    for index, _ in enumerate(options.machines):
        if not fleet.wait_until(lambda: fleet.s3(options.gateways[0], "DELETE", note_path(job_id, index))[0] in (204, 404), 30):
            raise OSError(f"the store did not delete {note_path(job_id, index)}")


def wait_for_notes(options, job_id, limit_seconds):
    """Gives each machine's note, which holds either a `summary` or a `failure`."""
    deadline = time.monotonic() + limit_seconds

    def read(index):
        code, body = fleet.s3(options.gateways[0], "GET", note_path(job_id, index))
        return code == 200 and json.loads(body)

    return [
        fleet.wait_until(lambda: read(index), deadline - time.monotonic()) or {"failure": f"{host} gave no verdict"}
        for index, host in enumerate(options.machines)
    ]
