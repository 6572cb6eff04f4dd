"""Just enough of an S3 server for a store, with flaws that a case can turn on."""

import hashlib
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit


class Bucket(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.objects: dict[str, bytes] = {}
        self.lock = threading.Lock()
        # These say what a create-only put does if the object exists.
        self.conflict_code, self.conflict_overwrites = 412, False
        # The next reading of each of these keys has a flipped bit.
        self.misread_keys: set[str] = set()


def tag(content: bytes) -> str:
    return f'"{hashlib.md5(content).hexdigest()}"'


class Request(BaseHTTPRequestHandler):
    server: Bucket

    def key(self) -> str:
        return unquote(urlsplit(self.path).path).lstrip("/").partition("/")[2]

    def body(self) -> bytes:
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def reply(self, code: int, body: bytes = b"", **headers: str) -> None:
        self.send_response(code)
        headers |= {"Content_Length": str(len(body)), "Last_Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        for name, value in headers.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    def list_objects(self) -> None:
        query = dict(parse_qsl(urlsplit(self.path).query))
        entries = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(it)}</Size><ETag>{tag(it)}</ETag>"
            "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            for key, it in sorted(self.server.objects.copy().items())
            if key.startswith(query.get("prefix", "")) and key > query.get("start-after", "")
        )
        self.reply(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())

    def do_GET(self) -> None:
        if not (key := self.key()):
            return self.list_objects()
        if (content := self.server.objects.get(key)) is None:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        version, size = tag(content), len(content)
        if self.command == "GET" and key in self.server.misread_keys:
            self.server.misread_keys.discard(key)
            content = content[:-1] + bytes([content[-1] ^ 1])
        if found := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            first, last = int(found[1]), min(int(found[2] or size), size - 1)
            span = f"bytes {first}-{last}/{size}"
            return self.reply(206, content[first : last + 1], ETag=version, Content_Range=span)
        self.reply(200, content, ETag=version)

    do_HEAD = do_GET

    def do_PUT(self) -> None:
        bucket, content = self.server, self.body()
        with bucket.lock:
            is_conflict = "If-None-Match" in self.headers and self.key() in bucket.objects
            if not is_conflict or bucket.conflict_overwrites:
                bucket.objects[self.key()] = content
        self.reply(bucket.conflict_code if is_conflict else 200, ETag=tag(content))

    def do_DELETE(self) -> None:
        self.server.objects.pop(self.key(), None)
        self.reply(204)

    def do_POST(self) -> None:
        """Deletes several objects."""
        keys = re.findall(r"<Key>(.*?)</Key>", self.body().decode())
        for key in keys:
            self.server.objects.pop(key, None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self.reply(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())

    def log_message(self, format: str, *args: object) -> None:
        """Keeps requests out of a case's output."""
