"""Records what a client sends and gets back, one event a line, and judges none of it.

Every event has `at`, `job` and `kind`, which is one of:

  submit    `words`, `min_workers`, and the reply's `code` and `stdout`
  status    a status that differs from the last; it has `workers` only when they have changed
  listing   the output's `files`, each with its size and version, when they have changed
  wait      the `code` of `lockstep wait`, and its `report`
  verify    the `code` and `stdout` of `lockstep verify`
  fault     `what` was done, to which `workers` (maybe none), and `until` when; added by whoever dealt it
  power     a cut, with the files that the disk has `lost`; it comes with a `fault`
"""

import hashlib
import json
import subprocess
import tempfile
import time
import urllib.parse
from pathlib import Path
from xml.etree import ElementTree

import fleet

STATUS_FIELDS = ["state", "reason", "attempt", "superstep", "checkpoint_superstep"]
REPORT_FIELDS = ["state", "attempt", "superstep", "supersteps_redone", "vertices", "edges", "seconds"]
REPORT_FIELDS += ["messages_sent", "messages_received"]
LOOK_EVERY_SECONDS = 0.1


class Recorder:
    def __init__(self, options, job, output):
        self.options, self.job, self.output = options, job, str(output)
        self.env = fleet.environment(options.gateways[0])
        self.last = {}

    def note(self, kind, **facts):
        event = {"at": round(time.time(), 2), "job": self.job, "kind": kind, **facts}
        fleet.append(self.options.results / f"{self.job}.record.jsonl", event)

    def has_changed(self, name, value):
        before, self.last[name] = self.last.get(name), value
        return before != value

    def call(self, *words):
        result = subprocess.run([self.options.binary, *map(str, words)], stdout=subprocess.PIPE, text=True, env=self.env)
        return {"code": result.returncode, "stdout": result.stdout.strip()}

    def submit(self, words, min_workers):
        """Twice, as a client does that has missed the first reply."""
        self.look_at_output()
        for _ in range(2):
            where = ["--store", self.options.store, "--output", self.output, "--job-id", self.job]
            reply = self.call("submit", *words, "--min-workers", min_workers, *where)
            self.note("submit", words=" ".join(map(str, words)), min_workers=min_workers, **reply)

    def note_status(self, status):
        facts = {name: status[name] for name in STATUS_FIELDS}
        workers = sorted(worker["name"] for worker in status["workers"])
        if self.has_changed("workers", workers):
            self.note("status", **facts, workers=workers)
        elif facts != self.last.get("status"):
            self.note("status", **facts)
        self.last["status"] = facts

    def look_at_status(self):
        reply = self.call("status", self.job, "--store", self.options.store, "--json")
        if reply["code"] == 0:
            self.note_status(json.loads(reply["stdout"]))

    def look_at_output(self):
        files = self.list_output()
        # A listing takes time, so it can show a late file and miss an earlier one. A second cannot miss it.
        if files and "_SUCCESS" in files:
            files = self.list_output()
        if files is not None and self.has_changed("files", files):
            self.note("listing", files=files)

    def list_output(self):
        if not self.output.startswith("s3://"):
            return describe_files(Path(self.output))
        bucket, _, folder = self.output.removeprefix("s3://").partition("/")
        query = urllib.parse.urlencode({"list-type": 2, "prefix": f"{folder}/"})
        code, body = fleet.s3(self.options.gateways[0], "GET", f"{bucket}?{query}")
        if code != 200:
            return None
        files = {}
        for entry in ElementTree.fromstring(body).iterfind("{*}Contents"):
            key, size, tag, modified = (entry.findtext("{*}" + name) for name in ["Key", "Size", "ETag", "LastModified"])
            files[key.removeprefix(f"{folder}/")] = [int(size), digest((tag + modified).encode())]
        return files

    def follow(self, limit_seconds):
        """Until `lockstep wait` returns. The listing that follows a status is never older than it."""
        deadline = time.monotonic() + limit_seconds
        with tempfile.NamedTemporaryFile() as file:
            words = [self.options.binary, "wait", self.job, "--store", self.options.store, "--report", file.name]
            with fleet.Service(words, self.options.results / f"{self.job}.wait.log", self.env) as wait:
                while (code := wait.process.poll()) is None and time.monotonic() < deadline:
                    self.look_at_status()
                    self.look_at_output()
                    time.sleep(LOOK_EVERY_SECONDS)
            self.look_at_output()
            report = json.loads(Path(file.name).read_text() or "{}")
        self.note("wait", code=code, report={name: report.get(name) for name in REPORT_FIELDS})
        self.look_at_status()

    def verify(self, question):
        self.note("verify", **self.call("verify", *question, "--output", self.output))
        self.look_at_status()
        self.look_at_output()


def digest(content):
    return hashlib.sha256(content).hexdigest()[:12]


def describe_files(folder):
    files = sorted(file for file in folder.rglob("*") if file.is_file())
    return {str(file.relative_to(folder)): [file.stat().st_size, digest(file.read_bytes())] for file in files}
