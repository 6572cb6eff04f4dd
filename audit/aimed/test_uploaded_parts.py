"""Readers, moves and restores of outputs on a real S3 server, where parts are uploads."""

import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from client import in_background
from rig import Rig, command, eventually, succeed
from storage import request
from test_readers import LOCK, MARKER, PART, await_file

import lockstep

WEED = Path(sys.executable).with_name("weed")
FIRST_PORT = 20000 + int.from_bytes(os.urandom(2)) % 2000 * 4
PORTS = {name: FIRST_PORT + n for n, name in enumerate(["master", "volume", "filer", "s3"])}
SERVER = f"127.0.0.1:{PORTS['s3']}"
SMALL = "wcc --input generated:chain?length=500"
WORKERS = pytest.mark.parametrize("workers", [1, 2])


class Proxy(ThreadingHTTPServer):
    """It lets a reader act between the creation of a marker and the reply to that."""

    request_queue_size = 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Forwarder)
        self.readers: list[Callable[[], object]] = []
        # Each of these acts in place of a marker's completion, which the server reports and then gives up.
        self.intruders: list[Callable[[], object]] = []
        self.part_readings = 0


class Forwarder(BaseHTTPRequestHandler):
    server: Proxy

    def forward(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        creates_marker = self.command == "POST" and "/ranks/_SUCCESS?uploadId=" in self.path
        if creates_marker and self.server.intruders:
            self.server.intruders.pop()()
            self.send_response_only(200)
            self.end_headers()
            return
        self.server.part_readings += self.command == "GET" and "/ranks/part" in self.path
        connection = HTTPConnection(SERVER)
        connection.request(self.command, self.path, body, dict(self.headers))
        reply = connection.getresponse()
        content = reply.read()
        connection.close()
        if creates_marker and self.server.readers:
            self.server.readers.pop()()
        self.send_response_only(reply.status)
        for name, value in reply.getheaders():
            if name not in ("Connection", "Transfer-Encoding"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    def log_message(self, format: str, *args: object) -> None:
        """Keeps requests out of a case's output."""


@pytest.fixture
def s3(monkeypatch: pytest.MonkeyPatch) -> Iterator[Proxy]:
    if not WEED.exists():
        pytest.skip("SeaweedFS plays the bucket")
    user = {"name": "audit", "credentials": [{"accessKey": "audit", "secretKey": "audit"}]}
    identities = [it | {"actions": ["Admin"]} for it in (user, {"name": "anonymous"})]
    Path("identities.json").write_text(json.dumps({"identities": identities}))
    words = "server -dir=. -ip=127.0.0.1 -s3 -s3.config=identities.json -master.telemetry=false"
    words += " -master.peers=none -filer.localSocket=filer.sock -s3.localSocket=s3.sock -volume.max=100"
    words += " -master.volumeSizeLimitMB=64" + "".join(f" -{name}.port={it}" for name, it in PORTS.items())
    with subprocess.Popen([WEED, *words.split()], stderr=subprocess.DEVNULL) as weed, Proxy() as proxy:
        in_background(proxy.serve_forever)
        try:
            eventually(lambda: request(SERVER, "PUT", "/audit") and put("ready", b"yes"))
            monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.server_port}")
            for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION":
                monkeypatch.setenv(name, "audit")
            yield proxy
        finally:
            proxy.shutdown()
            weed.kill()
            for name, port in PORTS.items():
                Path(f"/tmp/seaweedfs-{name}-grpc-{port + 10000}.sock").unlink(missing_ok=True)


def put(key: str, content: bytes) -> bool:
    return bool(request(SERVER, "PUT", f"/audit/{key}", content)[0] == 200)


def take(key: str) -> bytes:
    content: bytes = request(SERVER, "GET", f"/audit/{key}")[1]
    request(SERVER, "DELETE", f"/audit/{key}")
    return content


def keys(prefix: str) -> list[str]:
    return re.findall("<Key>(.*?)</Key>", request(SERVER, "GET", f"/audit?prefix={prefix}")[1].decode())


def move(old: str, new: str) -> None:
    for key in keys(old):
        assert put(new + key.removeprefix(old), take(key))


def finish(rig: Rig, job: str, words: str, output: str) -> str:
    """Returns the state in which the job has ended."""
    succeed(f"submit {words} --output {output} --output-format tsv --job-id {job} --store {rig.store}")
    return str(rig.until(job)["state"])


def test_p29_a_reader_that_replaces_the_marker_in_a_bucket_keeps_the_parts(s3: Proxy) -> None:
    s3.readers.append(lambda: (take("ranks/_SUCCESS"), put("ranks/_BUSY", b"")))
    with Rig() as rig:
        state = finish(rig.form(2), "ranks", SMALL, "s3://audit/ranks")
    assert len(keys("ranks/part")) == 2, f"the job is {state}, and its folder holds {keys('ranks/')}"


@pytest.mark.skipif(not shutil.which("strace"), reason="strace plays the slow disk")
def test_p29_a_reader_that_replaces_the_marker_of_a_leader_that_dies_keeps_the_parts() -> None:
    with Rig() as rig:
        await_file(rig, MARKER)
        rig.kill("c0")
        MARKER.unlink()
        LOCK.touch()
        rig.add_coordinator()
        status = rig.until("job1")
        assert PART.exists(), status["reason"]


@WORKERS
def test_p5_a_reader_that_renames_the_parts_before_the_job_is_done_keeps_them(
    s3: Proxy, workers: int
) -> None:
    s3.readers.append(lambda: move("ranks/part", "ranks/loaded/part"))
    with Rig() as rig:
        state = finish(rig.form(workers), "ranks", SMALL, "s3://audit/ranks")
    assert (state, len(keys("ranks/loaded/part")), len(keys("ranks/"))) == ("failed", workers, workers)


@WORKERS
def test_p31_a_move_does_not_vouch_for_another_jobs_output(s3: Proxy, workers: int) -> None:
    with Rig("s3://audit/old") as rig:
        rig.form(workers)
        for hub, job in enumerate(["monday", "tuesday"]):
            move("old/ranks/", "archive/")
            Path(f"{job}.tsv").write_text("0 0\n1 1\n" + "".join(f"{hub} {it}\n" for it in range(10, 99)))
            assert finish(rig, job, f"wcc --input {job}.tsv", "s3://audit/old/ranks") == "done"
        assert command("wait monday --store s3://audit/old").returncode == 1
    move("old/", "new/")
    succeed("store alias --store s3://audit/new")
    with Rig("s3://audit/new") as rig:
        rig.form(0)
        assert command("wait monday --store s3://audit/new").returncode == 1, "it passes for Monday's"


@WORKERS
def test_p305_an_output_in_a_store_outlasts_a_restore_of_its_bucket(s3: Proxy, workers: int) -> None:
    with Rig("s3://audit/store") as rig:
        assert finish(rig.form(workers), "ranks", SMALL, "s3://audit/store/ranks") == "done"
    move("store/", "backup/")
    move("backup/", "store/")
    with Rig("s3://audit/store") as rig:
        rig.form(0)
        succeed("wait ranks --store s3://audit/store")


def test_p435_pythons_table_moves_with_its_store_from_a_disk_to_a_bucket(s3: Proxy) -> None:
    with Rig() as rig:
        rig.form(0)
        job = lockstep.connect("store").submit("wcc", [(1, 2)]).id
    succeed("store backup s3://audit/store --store store")
    shutil.rmtree("store")
    succeed("store alias --store s3://audit/store")
    with Rig("s3://audit/store") as rig:
        status = rig.form(1).until(job, lambda it: "vanished" in (it["reason"] or ""))
    assert status["state"] == "done", status["reason"]


def test_p29_a_job_is_not_done_beside_another_programs_part(s3: Proxy) -> None:
    s3.intruders.append(lambda: put("ranks/part-99999.tsv", b"7\t7\n"))
    with Rig() as rig:
        assert finish(rig.form(2), "ranks", SMALL, "s3://audit/ranks") != "done", keys("ranks/")


def test_p5_a_marker_whose_copy_the_server_gives_up_is_copied_again(s3: Proxy) -> None:
    s3.intruders.append(lambda: None)
    with Rig() as rig:
        assert finish(rig.form(2), "ranks", SMALL, "s3://audit/ranks") == "done"
    assert keys("ranks/_SUCCESS") and not s3.intruders


def test_a_coordinators_start_reads_no_part_twice(s3: Proxy) -> None:
    with Rig("s3://audit/old") as rig:
        rig.form(0)
    move("old/", "new/")
    succeed("store alias --store s3://audit/new")
    with Rig("s3://audit/new") as rig:
        rig.form(2)
        for night in range(4):
            move("new/ranks/", "archive/")
            Path("links.tsv").write_text("".join(f"{hub} {hub}\n" for hub in range(4)))
            with open("links.tsv", "a") as links:
                links.writelines(f"{night} {it}\n" for it in range(10, 99))
            assert finish(rig, f"night{night}", "wcc --input links.tsv", "s3://audit/new/ranks") == "done"
    s3.part_readings = 0
    with Rig("s3://audit/new") as rig:
        rig.form(0)
    assert s3.part_readings <= len(keys("new/ranks/part"))
