"""SeaweedFS on loopback, behind a proxy that delays each request and records it."""

import asyncio
import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import common  # noqa: F401 (It makes the audit's modules importable.)
from processes import kill, spawn
from storage import request

HOST = "127.0.0.1"
SERVICES = ["s3", "filer", "volume", "master"]
START_TIMEOUT_SECONDS = 120
FLAGS = f"""-ip={HOST} -ip.bind={HOST} -dir=. -master.telemetry=false -master.volumeSizeLimitMB=1024
    -volume.max=1000 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.localSocket=s3.sock
    -s3.config=identities.json -s3.port.iceberg=0 -s3.port.lance=0""".split()


@dataclass
class Request:
    """Its times are those of `time.monotonic`. It has no end until its reply has begun."""

    method: str
    target: str
    began: float
    ended: float | None = None


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server((HOST, 0))).getsockname()[1] for _ in range(count)]


class SlowStore(contextlib.ExitStack):
    """It has the bucket `bench`. `delay` gives the seconds for which a request is held back."""

    def __init__(self, weed: object, folder: Path, delay: Callable[[Request], float]) -> None:
        super().__init__()
        self.weed, self.folder, self.delay = os.path.abspath(str(weed)), folder, delay
        self.requests: list[Request] = []

    def __enter__(self) -> "SlowStore":
        with contextlib.ExitStack() as unless_started:
            unless_started.push(self)
            self.server_port = self.start_server()
            loop = asyncio.new_event_loop()
            proxy = loop.run_until_complete(asyncio.start_server(self.forward, HOST, 0, backlog=4096))
            self.proxy_port = proxy.sockets[0].getsockname()[1]
            threading.Thread(target=loop.run_forever, daemon=True).start()
            unless_started.pop_all()
        return self

    def environment(self, is_direct: bool = False) -> dict[str, str]:
        port = self.server_port if is_direct else self.proxy_port
        names = ["AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
        return {"AWS_ENDPOINT_URL": f"http://{HOST}:{port}"} | dict.fromkeys(names, "bench")

    def start_server(self) -> int:
        self.folder.mkdir()
        user = {"name": "bench", "credentials": [{"accessKey": "bench", "secretKey": "bench"}]}
        identities = [it | {"actions": ["Admin"]} for it in (user, {"name": "anonymous"})]
        (self.folder / "identities.json").write_text(json.dumps({"identities": identities}))
        ports, words = (
            free_ports(2 * len(SERVICES)),
            ["setpriv", "--pdeathsig", "KILL", self.weed, "server", *FLAGS],
        )
        for service, port, grpc_port in zip(SERVICES, ports[::2], ports[1::2], strict=True):
            words += [f"-{service}.port={port}", f"-{service}.port.grpc={grpc_port}"]
            self.callback(Path(f"/tmp/seaweedfs-{service}-grpc-{grpc_port}.sock").unlink, missing_ok=True)
        self.callback(kill, spawn(words, cwd=self.folder, stderr=subprocess.DEVNULL))
        address, deadline = f"{HOST}:{ports[0]}", time.monotonic() + START_TIMEOUT_SECONDS
        while request(address, "PUT", "/bench/ready", b"yes")[0] != 200:
            if time.monotonic() > deadline:
                sys.exit("SeaweedFS did not start")
            request(address, "PUT", "/bench")
            time.sleep(0.1)
        return ports[0]

    async def forward(self, client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        """A connection has one request at a time, so whatever the server sends belongs to the latest."""
        server, to_server = await asyncio.open_connection(HOST, self.server_port)
        latest = Request("", "", 0)

        async def pass_replies() -> None:
            with contextlib.suppress(ConnectionError), contextlib.closing(to_client):
                while piece := await server.read(1 << 20):
                    latest.ended = latest.ended or time.monotonic()
                    to_client.write(piece)
                    await to_client.drain()

        replies = asyncio.create_task(pass_replies())
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError), contextlib.closing(to_server):
            while head := await client.readuntil(b"\r\n\r\n"):
                method, target, _ = head.decode().split(" ", 2)
                self.requests.append(latest := Request(method, target, time.monotonic()))
                length = re.search(rb"(?i)\r\ncontent-length: *(\d+)", head)
                body = await client.readexactly(int(length[1]) if length else 0)
                await asyncio.sleep(self.delay(latest))
                to_server.write(head + body)
        await replies
