"""A bucket in memory, on loopback, whose requests a test can delay or answer itself."""

import email.utils
import hashlib
import os
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote
from xml.sax.saxutils import escape, unescape

import pytest


class Reply(NamedTuple):
    status: int
    body: str | bytes = b""
    headers: Mapping[str, str] = {}


HANG_UP = Reply(0)


def error(status: int, code: str, more: str = "") -> Reply:
    return Reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message>{more}</Error>")


@dataclass
class Request:
    method: str
    key: str
    query: dict[str, str]
    headers: Message
    body: bytes

    @property
    def source(self) -> str:
        """The key that it copies, if any."""
        return unquote(self.headers.get("x-amz-copy-source", "")).lstrip("/").partition("/")[2]

    @property
    def metadata(self) -> dict[str, str]:
        return {name: value for name, value in self.headers.items() if "-meta-" in name.lower()}


@dataclass
class Stored:
    body: bytes
    tag: str
    size: int
    metadata: dict[str, str] = field(default_factory=dict)
    written: float = field(default_factory=time.time)


@dataclass
class Upload:
    key: str
    metadata: dict[str, str]
    pieces: dict[int, Stored] = field(default_factory=dict)


class Bucket(ThreadingHTTPServer):
    """As much of S3 as Lockstep uses. `meddle` sees each request first, and may sleep or give the reply."""

    request_queue_size = 1024

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.objects: dict[str, Stored] = {}
        self.uploads: dict[str, Upload] = {}
        self.lock = threading.Lock()
        self.meddle: Callable[[Request], Reply | None] = lambda _: None
        self.has_random_tags = False

    def handle_error(self, *_: object) -> None:
        """Clients hang up on late replies."""

    def stored(self, body: bytes, metadata: dict[str, str] | None = None) -> Stored:
        """Of a piece that fills an upload's buffer, only the size is kept, since no test reads one."""
        size, body = len(body), body if len(body) < 5 << 20 else b""
        tag = os.urandom(16) if self.has_random_tags else hashlib.md5(body).digest()
        return Stored(body, f'"{tag.hex()}"', size, metadata or {})

    def answer(self, request: Request) -> Reply:
        with self.lock:
            if "delete" in request.query:
                return self.delete_many(request)
            if not request.key:
                return self.listing(request)
            if "uploads" in request.query:
                self.uploads[name := os.urandom(8).hex()] = Upload(request.key, request.metadata)
                return Reply(200, f"<Result><UploadId>{name}</UploadId></Result>")
            if request.source and request.source not in self.objects:
                return error(404, "NoSuchKey")
            if request.headers.get("If-None-Match") == "*" and request.key in self.objects:
                return error(412, "PreconditionFailed")
            if "uploadId" in request.query:
                return self.of_upload(request)
            return self.put(request) if request.method == "PUT" else self.of_object(request)

    def put(self, request: Request) -> Reply:
        new = self.objects[request.source] if request.source else self.stored(request.body, request.metadata)
        self.objects[request.key] = new
        return Reply(200, "<CopyObjectResult/>" * bool(request.source), {"ETag": new.tag})

    def of_object(self, request: Request) -> Reply:
        if not (found := self.objects.get(request.key)):
            return error(404, "NoSuchKey")
        if request.headers.get("If-Match", found.tag) != found.tag:
            return error(412, "PreconditionFailed")
        if request.method == "DELETE":
            del self.objects[request.key]
            return Reply(204)
        headers = {"ETag": found.tag, "Last-Modified": email.utils.formatdate(found.written, usegmt=True)}
        headers |= found.metadata
        if request.method == "HEAD":
            return Reply(200, b"", headers | {"Content-Length": str(found.size)})
        if wanted := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("Range", "")):
            start, end = int(wanted[1]), min(int(wanted[2] or found.size) + 1, found.size)
            headers["Content-Range"] = f"bytes {start}-{end - 1}/{found.size}"
            return Reply(206, found.body[start:end], headers)
        return Reply(200, found.body, headers)

    def of_upload(self, request: Request) -> Reply:
        """A piece replaces any earlier one of its number, and a completion must name the tags in place."""
        if not (upload := self.uploads.get(request.query["uploadId"])):
            return error(404, "NoSuchUpload")
        if request.method == "PUT":
            piece = self.objects[request.source] if request.source else self.stored(request.body)
            upload.pieces[int(request.query["partNumber"])] = piece
            copied = f"<CopyPartResult><ETag>{piece.tag}</ETag></CopyPartResult>"
            return Reply(200, copied * bool(request.source), {"ETag": piece.tag})
        pieces = dict(sorted(upload.pieces.items()))
        if request.method == "GET":
            rows = "".join(
                f"<Part><PartNumber>{number}</PartNumber><ETag>{it.tag}</ETag><Size>{it.size}</Size></Part>"
                for number, it in pieces.items()
            )
            return Reply(200, f"<ListPartsResult><IsTruncated>false</IsTruncated>{rows}</ListPartsResult>")
        named = re.findall("<ETag>(.*?)</ETag>", unescape(request.body.decode(), {"&quot;": '"'}))
        if request.method == "POST" and named != [it.tag for it in pieces.values()]:
            return error(400, "InvalidPart")
        del self.uploads[request.query["uploadId"]]
        if request.method == "DELETE":
            return Reply(204)
        whole = self.stored(b"".join(it.body for it in pieces.values()), upload.metadata)
        whole.size = sum(it.size for it in pieces.values())
        self.objects[request.key] = whole
        return Reply(200, f"<Result><ETag>{whole.tag}</ETag></Result>")

    def delete_many(self, request: Request) -> Reply:
        keys = re.findall("<Key>(.*?)</Key>", request.body.decode())
        for key in keys:
            self.objects.pop(unescape(key), None)
        rows = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return Reply(200, f"<DeleteResult>{rows}</DeleteResult>")

    def listing(self, request: Request) -> Reply:
        prefix = request.query.get("prefix", "")
        if "uploads" in request.query:
            rows = [
                f"<Upload><Key>{escape(it.key)}</Key><UploadId>{name}</UploadId></Upload>"
                for name, it in self.uploads.items()
                if it.key.startswith(prefix)
            ]
        else:
            rows = [
                f"<Contents><Key>{escape(key)}</Key><Size>{it.size}</Size><ETag>{it.tag}</ETag><LastModified>"
                f"{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(it.written))}</LastModified></Contents>"
                for key, it in sorted(self.objects.items())
                if key.startswith(prefix) and key > request.query.get("start-after", "")
            ]
        root = "ListMultipartUploadsResult" if "uploads" in request.query else "ListBucketResult"
        return Reply(200, f"<{root}>{''.join(rows)}</{root}>")


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Bucket

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        key, words = unquote(path)[1:].partition("/")[2], dict(parse_qsl(query, keep_blank_values=True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = Request(self.command, key, words, self.headers, body)
        reply = self.server.meddle(request) or self.server.answer(request)
        if reply is HANG_UP:
            self.close_connection = True
            return
        body = reply.body.encode() if isinstance(reply.body, str) else reply.body
        self.send_response_only(reply.status)
        for name, value in {"x-amz-request-id": "0", "Content-Length": len(body), **reply.headers}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET


@pytest.fixture
def bucket(monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    """Whatever the test starts reaches only this server, under any bucket's name."""
    for name in list(os.environ):
        if name.startswith(("AWS_", "AZURE_", "GOOGLE_")) or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    with Bucket() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
        monkeypatch.setenv("AWS_REGION", "us-east-1")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "tests")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "not-secret")
        monkeypatch.setenv("AZURE_STORAGE_USE_EMULATOR", "true")
        monkeypatch.setenv("AZURITE_BLOB_STORAGE_URL", server.endpoint)
        yield server
        server.shutdown()
