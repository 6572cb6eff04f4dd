"""A user's two ways to a cluster, the command and HTTP, and the file in which its replies are noted."""

import json
import re
import subprocess
import threading
import time

import storage

COMMAND_LIMIT_SECONDS = 120
RETRY_SECONDS = 0.2


def now():
    return round(time.time(), 3)


def in_background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def insist(attempt, limit_seconds=90):
    """The first outcome that is neither None nor an OSError, or None if time runs out."""
    deadline = time.monotonic() + limit_seconds
    while time.monotonic() < deadline:
        try:
            if (outcome := attempt()) is not None:
                return outcome
        except OSError:
            pass
        time.sleep(RETRY_SECONDS)
    return None


class Log:
    """Events, a line of JSON each; README.md lists their kinds."""

    def __init__(self, file):
        self.file, self.lock = file, threading.Lock()

    def note(self, kind, job=None, **facts):
        with self.lock, open(self.file, "a") as lines:
            event = {"at": now(), "job": job, "kind": kind, **facts}
            lines.write(json.dumps(event, separators=(",", ":")) + "\n")


class Client:
    def __init__(self, binary, store, http_addresses=()):
        self.binary, self.store, self.http_addresses = str(binary), str(store), list(http_addresses)
        self.token = None

    def run(self, *words, binary=None, limit_seconds=COMMAND_LIMIT_SECONDS):
        """The code is None if the command had to be stopped."""
        asked, command = now(), [binary or self.binary, *map(str, words)]
        try:
            ran = subprocess.run(command, capture_output=True, text=True, timeout=limit_seconds)
        except subprocess.TimeoutExpired as late:
            stdout, stderr = ((it or b"").decode(errors="replace") for it in (late.stdout, late.stderr))
            return {"asked": asked, "code": None, "stdout": stdout, "stderr": stderr[-400:]}
        said = ran.stderr.strip() if ran.returncode else ""
        complaint = said[:300] + said[300:][-400:]
        return {"asked": asked, "code": ran.returncode, "stdout": ran.stdout.strip(), "stderr": complaint}

    def call(self, *words, **how):
        return self.run(*words, "--store", self.store, **how)

    def fetch_token(self):
        self.token = insist(lambda: self.call("token")["stdout"] or None)

    def http(self, address, path, method="GET", timeout_seconds=10):
        """The code, and the body of a 200: text for the metrics, and otherwise JSON."""
        headers = {"Authorization": f"Bearer {self.token}"}
        code, body = storage.request(address, method, path, None, headers, timeout_seconds)
        if code != 200:
            return code, None
        return code, body.decode() if path == "/metrics" else json.loads(body)

    def is_in_doubt(self, address):
        """Whether a leader says that it has not seen the store lately. None if it no longer leads."""
        found = re.search(r"^lockstep_leader_in_doubt (\S+)", self.http(address, "/metrics")[1] or "", re.M)
        if found:
            return float(found[1]) != 0
        return False if self.http(address, "/healthz/leader")[0] == 200 else None

    def ask_leader(self, path, method="GET", timeout_seconds=3):
        """The first reply that is not a request to ask again, or None."""
        for address in self.http_addresses:
            code, reply = self.http(address, path, method, timeout_seconds)
            if code not in (0, 503):
                return code, reply
        return None
