"""Inputs, replies and compilers whose state is judged wrongly or at too high a price."""

import os
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from itertools import count
from pathlib import Path
from typing import Any

import pytest
from bucket import Bucket, Request
from rig import fail, succeed

ALONE = "--workers 1 --threads 1"


def test_a_glob_spends_little_on_the_files_that_it_does_not_match() -> None:
    def cpu_seconds(output: str) -> float:
        before = sum(os.times()[2:4])
        succeed(f"run wcc --input lake/*/edges-*.csv --output {output} {ALONE}")
        return sum(os.times()[2:4]) - before

    Path("lake/day/_events").mkdir(parents=True)
    Path("lake/day/edges-0.csv").write_text("src,dst\n1,2\n")
    for nth in range(30_000):
        Path(f"lake/day/_events/{nth}.json").touch()
    with_hidden_files = cpu_seconds("first")
    Path("lake/day/_events").rename("lake/day/events")
    assert cpu_seconds("second") < 3 * with_hidden_files


def test_a_package_that_cannot_be_imported_is_named(monkeypatch: pytest.MonkeyPatch) -> None:
    Path("site").mkdir()
    Path("site/numpy.py").write_text("raise ImportError('libopenblas.so: cannot open shared object file')")
    Path("program.py").touch()
    monkeypatch.setenv("PYTHONPATH", str(Path("site").resolve()), prepend=":")
    assert "libopenblas" in fail("run program.py --input generated:chain?length=9 --output out")


def test_a_python_that_cannot_start_is_not_called_old(monkeypatch: pytest.MonkeyPatch) -> None:
    Path("program.py").touch()
    monkeypatch.setenv("PYTHONHOME", str(Path("gone").resolve()))
    assert "older than" not in fail("run program.py --input generated:chain?length=9 --output out")


class CutShortOnce(Request):
    server: "Gateway"

    def do_GET(self) -> None:
        if "Range" in self.headers and next(self.server.reads) == 0:
            return self.reply(400, b"400 Bad Request")
        super().do_GET()


class Gateway(Bucket):
    """With a `context`, its one port takes both TLS and plain HTTP."""

    context: ssl.SSLContext | None = None
    # The read that draws 0 is answered with a 400.
    reads: Iterator[int]

    def finish_request(self, request: Any, client_address: Any) -> None:
        if self.context and request.recv(1, socket.MSG_PEEK) == b"\x16":
            try:
                request = self.context.wrap_socket(request, server_side=True)
            except OSError:
                return
        CutShortOnce(request, client_address, self)


@pytest.mark.parametrize("also_takes_tls", [False, True])
@pytest.mark.parametrize("nth", range(3))
def test_one_bare_400_of_a_gateway_fails_no_job(
    nth: int, also_takes_tls: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    gateway = Gateway()
    gateway.objects["edges.csv"], gateway.reads = b"src,dst\n1,2\n", count(-nth)
    if also_takes_tls:
        words = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -keyout key -out certificate"
        subprocess.run(words.split(), check=True, capture_output=True)
        gateway.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        gateway.context.load_cert_chain("certificate", "key")
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{gateway.server_port}")
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ALLOW_HTTP"]:
        monkeypatch.setenv(name, "true")
    succeed(f"run wcc --input s3://bucket/edges.csv --output out {ALONE}")
    assert next(gateway.reads) > 0
