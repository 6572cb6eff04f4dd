"""Notes what a client sends and gets back about one job, and judges none of it.

Statuses and listings are noted when they differ from the last one that came the same way. Whenever a reply
says `done`, the output is listed before anything more is asked that way.
"""

import contextlib
import json
import re
import tempfile
import threading
from pathlib import Path

import storage
from client import in_background, insist, now

STATUS_FIELDS = ["state", "reason", "attempt", "superstep", "checkpoint_superstep"]
STATUS_FIELDS += ["peer_checkpoint_superstep", "moves", "supersteps_redone"]
REPORT_FIELDS = [*STATUS_FIELDS, "vertices", "edges", "seconds"]
REPORT_FIELDS += ["messages_sent", "messages_received", "submitted_unix_seconds", "ended_unix_seconds"]
REPORT_FIELDS += [
    "phases",
    "network_bytes",
    "exchange",
    "supersteps_replayed",
    "input_bytes_read",
    "compiled",
]
LOOK_EVERY_SECONDS = 0.2
SUBMIT_LIMIT_SECONDS = 300


def join_spans(spans):
    """Returns each unbroken run of supersteps as its attempt, its first superstep and its end."""
    runs = []
    for attempt, first, count, _ in spans:
        if runs and (runs[-1][0], runs[-1][2]) == (attempt, first):
            runs[-1][2] += count
        else:
            runs.append([attempt, first, first + count])
    return runs


class Recorder:
    def __init__(self, client, log, job, output):
        self.client, self.log, self.job, self.output = client, log, job, str(output)
        self.last, self.listing_lock, self.has_ended = {}, threading.Lock(), threading.Event()
        self.has_left_output = False

    def note(self, kind, **facts):
        self.log.note(kind, self.job, **facts)

    def has_changed(self, name, value):
        before, self.last[name] = self.last.get(name), value
        return before != value

    def submit(self, words, min_workers, binary=None):
        """Until it has been accepted twice, as by a client that has missed the first reply."""
        insist(self.look_at_output)
        self.submission = [*words, "--min-workers", min_workers], min_workers, binary
        return all(insist(self.submit_once, SUBMIT_LIMIT_SECONDS) for _ in range(2))

    def submit_once(self):
        words, min_workers, binary = self.submission
        reply = self.client.call(
            "submit", *words, "--output", self.output, "--job-id", self.job, binary=binary
        )
        self.note("submit", words=" ".join(map(str, words)), min_workers=min_workers, **reply)
        # The id is printed for an earlier job that has failed too, although the exit code is then 1.
        return reply["stdout"] == self.job or None

    def clash(self, over, words):
        """Submits another job that wants this one's `id` or `output`, and waits for it if it is accepted."""
        job, output = (
            (self.job, f"{self.output}-rival") if over == "id" else (f"{self.job}-rival", self.output)
        )
        reply = self.client.call("submit", *words, "--output", output, "--job-id", job)
        waited = self.client.call("wait", job) if reply["code"] == 0 and over == "output" else {}
        self.note("clash", over=over, **reply, wait_code=waited.get("code"), wait_stderr=waited.get("stderr"))

    def cancel(self, by):
        asked = now()
        if by == "command":
            reply = self.client.call("cancel", self.job)
            self.note("cancel", by=by, **reply)
        else:
            code, _ = self.client.ask_leader(f"/api/jobs/{self.job}/cancel", "POST", 35) or (503, None)
            self.note("cancel", by=by, asked=asked, code=code)

    def note_status(self, status, **how):
        facts = {name: status[name] for name in STATUS_FIELDS}
        workers = sorted(worker["name"] for worker in status["workers"])
        if self.has_changed("workers", workers):
            machines = {worker["name"]: worker["machine"] for worker in status["workers"]}
            self.note("status", **facts, **how, workers=workers, machines=machines)
        elif facts != self.last.get("status"):
            self.note("status", **facts, **how)
        self.last["status"] = facts

    def look_at_status(self):
        reply = self.client.call("status", self.job, "--json")
        if reply["code"] != 0:
            return self.note("unanswered", **reply)
        status = json.loads(reply["stdout"])
        self.note_status(status, asked=reply["asked"])
        if status["state"] == "done":
            insist(self.look_at_output)
        shown = status["checkpoint_superstep"]
        if self.has_changed("saved", shown) and shown is not None and status["ended_unix_seconds"] is None:
            self.look_at_checkpoints(shown)
        return status

    def look_at_checkpoints(self, shown):
        """Notes the supersteps of which the store has any file, just after a status has shown a new one."""
        with contextlib.suppress(OSError):
            names = storage.list_names(f"{self.client.store}/jobs/{self.job}/checkpoints")
            supersteps = {int(found[1]) for name in names if (found := re.match(r"\d+-(\d+)/", name))}
            self.note("saved", shown=shown, supersteps=sorted(supersteps))

    def look_by_http(self, address):
        """A reply is noted again when the command's has moved on, or one that stays behind would not show."""
        by_command, asked = self.last.get("status"), now()
        code, status = self.client.http(address, f"/api/jobs/{self.job}")
        facts = {name: status[name] for name in STATUS_FIELDS} if status else {}
        if self.has_changed(address, (code, facts, by_command)) and code not in (0, 503):
            how = {"at": now(), "asked": asked, "address": address, "code": code}
            how["is_in_doubt"] = self.client.is_in_doubt(address)
            if facts.get("state") == "done":
                how["files"] = list(insist(self.look_at_output) or {})
            self.note("http", **how, **facts)

    def look_at_history(self):
        asked = now()
        code, history = insist(lambda: self.client.ask_leader(f"/api/jobs/{self.job}/history")) or (0, None)
        facts = {}
        if history:
            spans = [
                [it["attempt"], it["first"], it["count"], it["messages"]] for it in history["supersteps"]
            ]
            rollbacks = [
                [it["attempt"], it["to_superstep"]] for it in history["events"] if it["kind"] == "rollback"
            ]
            states = [it["state"] for it in history["events"] if it["kind"] == "state"]
            facts = {"spans": len(spans), "version": storage.digest(json.dumps(spans).encode())}
            facts |= {"rollbacks": rollbacks, "last_state": (states or [None])[-1]}
            facts["events"] = [it for it in history["events"] if it["kind"] in ["rollback", "move"]]
            facts["runs"] = join_spans(spans)
            facts["first_error"] = (history["first_error"] or {}).get("message")
        self.note("history", asked=asked, code=code, **facts)

    def look_at_output(self):
        """The files, or None if the storage is away."""
        with self.listing_lock:
            if self.has_left_output:
                return self.last["files"]
            asked = now()
            try:
                files = storage.describe_files(self.output)
                # A listing takes time, so it can show a late file and miss an earlier one. A second cannot.
                if "_SUCCESS" in files:
                    files = storage.describe_files(self.output)
            except OSError:
                return None
            if self.has_changed("files", files):
                self.note("listing", asked=asked, files=files)
            return files

    def leave_output(self):
        """To a later job, whose record has the listings from now on."""
        with self.listing_lock:
            self.has_left_output = True
        return self.output

    def watch(self, look, *arguments):
        while not self.has_ended.is_set():
            look(*arguments)
            self.has_ended.wait(LOOK_EVERY_SECONDS)

    def follow(self, limit_seconds):
        """Until `lockstep wait` returns."""
        looks = [(self.look_at_status,), (self.look_at_output,)]
        looks += [(self.look_by_http, address) for address in self.client.http_addresses]
        watchers = [in_background(self.watch, *look) for look in looks]
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "report")
            installed = Path(self.client.binary).resolve()
            reply = self.client.call("wait", self.job, "--report", file, limit_seconds=limit_seconds)
            # The `wait` of an earlier release need not outlast an upgrade, so the new one is asked again.
            if installed != Path(self.client.binary).resolve():
                insist(lambda: self.client.call("status", self.job)["code"] == 0 or None)
                reply = self.client.call("wait", self.job, "--report", file, limit_seconds=limit_seconds)
            report = json.loads(file.read_text() or "{}") if file.exists() else {}
        insist(self.look_at_output)
        reply["disk_seconds"] = sum(worker.get("disk_seconds", 0) for worker in report.get("workers", []))
        self.note("wait", **reply, report={name: report.get(name) for name in REPORT_FIELDS})
        self.has_ended.set()
        watchers[0].join()
        insist(self.look_at_status)
        return reply["code"]

    def verify(self, question):
        self.note(
            "verify", **self.client.run("verify", *question, "--output", self.output, limit_seconds=None)
        )
        self.look_at_status()
        self.look_at_output()
