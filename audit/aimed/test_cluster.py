"""What a cluster shows of itself, and what it does about slow workers, other builds and damaged links."""

import contextlib
import json
import os
import re
import signal
import socket
import threading
import time
from pathlib import Path
from random import Random
from typing import Any

import pytest
import storage
from client import in_background
from rig import HTTP_ADDRESS, SEED, Rig, Status, command, eventually, succeed, system

API = Path(__file__).parents[2] / "docs/api.md"
WEB = f"--input generated:web?scale=16&ids=random&seed={SEED}"
ENDLESS = f"checksum --iterations 100000000 {WEB}"


def documented(section: str, column: int) -> list[str]:
    lines = API.read_text().partition(f"\n## {section}\n")[2].partition("\n## ")[0].splitlines()
    return [
        name for it in lines if it.startswith("|") for name in re.findall("`(.+?)`", it.split("|")[column])
    ]


def has_field(value: Any, path: list[str]) -> bool:
    """A null or an empty list stands for all of its fields."""
    if not path or not value:
        return True
    if isinstance(value, list):
        return any(has_field(it, path) for it in value)
    return path[0] in value and has_field(value[path[0]], path[1:])


def test_p49_the_documented_fields_are_served_and_logged() -> None:
    with Rig() as rig:
        rig.add_coordinator(env=os.environ | {"LOCKSTEP_LOG_FORMAT": "json"})
        job = rig.form(3, "--http 127.0.0.1:709{n}").submit(f"{ENDLESS} --checkpoint-every 5")
        rig.add("c1", "coordinator --http 127.0.0.1:7081")
        rig.until(job, lambda it: it["checkpoint_superstep"])
        rig.kill("w2")
        rig.until(job, lambda it: it["attempt"] > 1 and it["state"] == "running")
        for section, route in {
            "Cluster": "cluster",
            "Job": f"jobs/{job}",
            "History": f"jobs/{job}/history",
        }.items():
            reply, names = rig.client.http(HTTP_ADDRESS, f"/api/{route}")[1], documented(section, 1)
            assert reply and names
            assert [it for it in names if not has_field(reply, it.replace("[]", "").split("."))] == []
        eventually(lambda: rig.client.http("127.0.0.1:7081", "/healthz/ready")[0] == 200)
        leader_standby_and_worker = [HTTP_ADDRESS, "127.0.0.1:7081", "127.0.0.1:7090"]
        metrics = "".join(rig.client.http(it, "/metrics")[1] for it in leader_standby_and_worker)
        assert [it for it in documented("Metrics", 2) if f"\n{it.partition('{')[0]}" not in metrics] == []
        assert {rig.client.http("127.0.0.1:7081", it)[0] for it in ["/healthz/leader", "/api/cluster"]} == {
            503
        }
        assert storage.request(HTTP_ADDRESS, "GET", f"/jobs/{job}")[0] == 200
    lines = [it for it in map(json.loads, Path("c0.log").read_text().splitlines()) if "event" in it]
    assert {"submitted", "attempt", "worker_lost", "rollback"} <= {it["event"] for it in lines}
    assert all({"attempt", "superstep"} <= set(it) for it in lines if "job" in it)


def test_p115_other_sites_and_crowds_disturb_nothing(rig: Rig) -> None:
    job, token = rig.submit(ENDLESS), {"Authorization": f"Bearer {rig.client.token}"}
    before = rig.until(job, lambda it: it["superstep"])
    foreign = {"Origin": "http://other.example", "Sec-Fetch-Site": "cross-site"}
    assert storage.request(HTTP_ADDRESS, "POST", f"/api/jobs/{job}/cancel", None, token | foreign)[0] == 403
    assert storage.request(HTTP_ADDRESS, "GET", "/api/cluster", None, {"Host": "other.example"})[0] in (
        401,
        403,
    )
    with contextlib.ExitStack() as crowd:
        for _ in range(900):
            crowd.enter_context(socket.create_connection(("127.0.0.1", 7080))).sendall(b"GET / HTTP/1.1\r\n")
        assert rig.client.http(HTTP_ADDRESS, "/healthz")[0] == 200
    after = rig.until(job, lambda it: it["superstep"] > before["superstep"] + 20)
    assert (after["state"], after["attempt"]) == ("running", 1)


def test_p75_a_slow_worker_is_relieved_and_later_regains_its_share() -> None:
    def share(status: Status) -> float:
        return sum(it["edges"] or 0 for it in status["workers"] if it["name"] == "w0") / status["edges"]

    def hold_back(executor: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            while not is_relieved.wait(0.01):
                os.kill(executor, signal.SIGSTOP)
                time.sleep(0.1)
                os.kill(executor, signal.SIGCONT)

    with Rig() as rig:
        job = rig.form(3).submit("checksum --iterations 100000000 --input generated:web?scale=20")
        before, is_relieved = share(rig.until(job, lambda it: it["superstep"] > 5)), threading.Event()
        in_background(hold_back, rig.executors("w0")[0])
        assert rig.until(job, lambda it: it["moves"] and share(it) < 0.7 * before)["attempt"] == 1
        is_relieved.set()
        assert (
            rig.until(job, lambda it: it["moves"] > 1 and share(it) > 0.8 * before)["supersteps_redone"] == 0
        )


def test_p86_a_worker_of_another_build_is_named_and_joins_no_job(rig: Rig) -> None:
    rig.add_worker("odd", binary=os.environ["LOCKSTEP_OTHER_BUILD"])
    eventually(lambda: '"odd"' in json.dumps(rig.status()))
    doctor = command("doctor --store store --rounds 3")
    assert doctor.returncode == 1 and "odd" in doctor.stdout + doctor.stderr
    job = rig.submit(f"{ENDLESS} --workers 4")
    rig.until(job, lambda it: it["superstep"])
    rig.kill("w0")
    after = rig.until(job, lambda it: it["attempt"] > 1 and it["state"] == "running")
    assert sorted(it["name"] for it in after["workers"]) == ["w1", "w2", "w3"]


@pytest.mark.parametrize("tls", ["always", "never"])
def test_p113_damaged_bytes_cost_only_their_connection(tls: str) -> None:
    random, is_running = Random(SEED), threading.Event()
    harms = ["alter", "repeat", "remove"] * 4

    def forward(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if is_running.is_set() and harms and random.random() < 0.02:
                    at = random.randrange(len(data))
                    middle = {"alter": [data[at] ^ 4], "repeat": [data[at]] * 2, "remove": []}[harms.pop()]
                    data = data[:at] + bytes(middle) + data[at + 1 :]
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve(listener: socket.socket, port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                in_background(forward, *ends)
                in_background(forward, *ends[::-1])

    def behind_a_proxy(port: int) -> str:
        listener = rig.enter_context(socket.create_server(("127.0.0.1", 0)))
        in_background(serve, listener, port)
        return f"--listen 127.0.0.1:{port} --advertise 127.0.0.1:{listener.getsockname()[1]}"

    with Rig() as rig:
        rig.add_coordinator(behind_a_proxy(7000))
        for n in range(3):
            rig.add_worker(f"w{n}", f"--tls {tls} {behind_a_proxy(7001 + n)}")
        rig.await_workers(["w0", "w1", "w2"])
        rig.client.fetch_token()
        job = rig.submit(question := f"checksum --iterations 400 {WEB}")
        rig.until(job, lambda it: it["superstep"])
        is_running.set()
        assert (rig.finish(job)["attempt"], harms) == (1, [])
        succeed(f"verify {question} --output {job}")


@pytest.mark.parametrize("fault", ["cut", "large packets", "frozen worker", "frozen leader", "busy"])
def test_p119_p120_the_doctor_names_the_culprit_within_its_time(fault: str) -> None:
    with Rig() as rig:
        rig.form(4, "--listen 127.0.0.1:710{n}")
        succeed("doctor --store store --rounds 3 --exchange-bytes 64KiB")
        if fault == "busy":
            rig.until(rig.submit(ENDLESS), lambda it: it["superstep"])
        elif fault.startswith("frozen"):
            os.killpg(rig.nodes["w1" if "worker" in fault else "c0"].pid, signal.SIGSTOP)
        else:
            rule = "tcp dport 7101" + " meta length > 1400" * (fault != "cut")
            system(
                f"nft 'table ip fault {{ chain in {{ type filter hook input priority 0; {rule} drop; }}; }}'"
            )
            rig.callback(system, "nft delete table ip fault")
        began, reply = time.monotonic(), command("doctor --store store --workers 4 --time-limit 25s --json")
        assert time.monotonic() - began < 27
        report = json.loads(reply.stdout)
        assert reply.returncode == 1 and not report["healthy"]
        if fault not in ["frozen leader", "busy"]:
            assert any("w1" in it["workers"] for it in report["problems"]), report
        if fault != "frozen leader":
            eventually(lambda: rig.status()["jobs"][-1]["ended_unix_seconds"])
            assert time.monotonic() - began < 35
