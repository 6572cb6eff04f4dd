"""What somebody without the store's secret tries on a cluster's ports, and what comes back."""

import contextlib
import socket
import tempfile
import time

import storage
from client import Client, now

TIMEOUT_SECONDS = 30


def connect(address):
    host, _, port = address.rpartition(":")
    return socket.create_connection((host, int(port)), TIMEOUT_SECONDS)


def by_http(log, random, address, job):
    reads = ["/", "/api/cluster", "/metrics", f"/jobs/{job}", f"/api/jobs/{job}", f"/api/jobs/{job}/history"]
    method, path = random.choice([("GET", random.choice(reads)), ("POST", f"/api/jobs/{job}/cancel")])
    forged = f"Bearer {random.randbytes(32).hex()}"
    headers = random.choice(
        [{}, {"Host": "localhost"}, *({"Authorization": it} for it in [forged, "Bearer "])]
    )
    code, _ = storage.request(address, method, path, None, headers, 3)
    log.note("stranger", tries="http", address=address, request=f"{method} {path} {headers}", code=code)


def by_socket(log, random, address, tries):
    """Sends `garbage`, announces a `huge` message or stays `idle`, and waits to be shut out."""
    sent = {"garbage": random.randbytes(8192), "huge": b"\x16\x03\x01\xff\xff" + b"\xff" * 8192, "idle": b""}
    asked, received, was_closed = now(), b"", True
    try:
        connection = connect(address)
    except OSError:
        return
    with connection:
        try:
            connection.sendall(sent[tries])
            while more := connection.recv(4096):
                received += more
        except TimeoutError:
            was_closed = False
        except OSError:
            pass
    facts = {"asked": asked, "received_bytes": len(received), "was_closed": was_closed}
    log.note("stranger", tries=tries, address=address, **facts)


def by_crowd(log, address, count=200):
    with contextlib.ExitStack() as connections, contextlib.suppress(OSError):
        for _ in range(count):
            connections.enter_context(connect(address))
        log.note("stranger", tries="crowd", address=address, count=count)
        time.sleep(3)


def by_command(log, client, words):
    """With the real command, a secret of its own, and a copy of all that tells where the cluster is."""
    with tempfile.TemporaryDirectory() as scratch:
        folder = f"{scratch}/store"
        stranger = Client(client.binary, folder)
        stranger.call("coordinator", limit_seconds=3)
        try:
            secret = storage.read(f"{folder}/secret")
            for name in storage.describe_files(folder):
                storage.write(f"{folder}/{name}", b"")
            for name in storage.describe_files(client.store):
                if not name.startswith(("jobs/", "history/")):
                    storage.write(f"{folder}/{name}", storage.read(f"{client.store}/{name}"))
        except OSError:
            return
        storage.write(f"{folder}/secret", secret)
        log.note(
            "stranger",
            tries=words[0],
            **stranger.call(*words, limit_seconds=5 if words[0] == "worker" else 20),
        )


def try_something(log, client, random, port, job, data):
    by_http(log, random, random.choice(client.http_addresses), job)
    tries = random.choice(["garbage", "huge", "idle"] * 3 + ["crowd", "command"])
    if tries == "command":
        submit = ["submit", "wcc", "--input", "generated:chain?length=9", "--job-id", "stranger"]
        submit += ["--output", f"{data}/outputs/stranger"]
        commands = [["status", "--json"], ["cancel", job], ["worker", "--name", "stranger"], submit]
        by_command(log, client, random.choice(commands))
    elif port and tries == "crowd":
        by_crowd(log, port)
    elif port:
        by_socket(log, random, port, tries)
