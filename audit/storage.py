"""Folders and buckets, seen without Lockstep's help.

A bucket is at `AWS_ENDPOINT_URL`, and must serve unsigned requests. Storage that is away raises OSError.
"""

import contextlib
import hashlib
import http.client
import os
import urllib.parse
import uuid
from pathlib import Path
from xml.etree import ElementTree


def request(address, method, path, body=None, headers=None, timeout_seconds=10):
    """The code and the body of the reply from HOST:PORT. The code is 0 if there was none."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout_seconds)) as connection:
        try:
            connection.request(method, path, body, headers or {})
            reply = connection.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()


def s3(method, path, body=None):
    address = urllib.parse.urlsplit(os.environ["AWS_ENDPOINT_URL"]).netloc
    code, reply = request(address, method, "/" + path.removeprefix("s3://"), body)
    if code != 200:
        raise OSError(f"{method} {path} gave {code}: {reply[:200]}")
    return reply


def read(url):
    return s3("GET", url) if url.startswith("s3://") else Path(url).read_bytes()


def write(url, content):
    """All at once, so that no reader sees half of it."""
    if url.startswith("s3://"):
        s3("PUT", url, content)
    else:
        Path(url).parent.mkdir(parents=True, exist_ok=True)
        draft = Path(url).parent.with_name(f".{uuid.uuid4()}")
        draft.write_bytes(content)
        draft.replace(url)


def digest(content):
    return hashlib.sha256(content).hexdigest()[:12]


def describe_files(url):
    """The size and a version of each file under a URL, by name."""
    return describe_objects(url) if url.startswith("s3://") else describe_folder(Path(url))


def list_names(url):
    if url.startswith("s3://"):
        return list(describe_objects(url))
    return [str(file.relative_to(url)) for file in list_folder(url)]


def list_folder(folder):
    def raise_unless_missing(error):
        if not isinstance(error, FileNotFoundError):
            raise error

    walk = os.walk(folder, onerror=raise_unless_missing)
    return [Path(parent, name) for parent, _, names in walk for name in names]


def describe_folder(folder):
    contents = {file: file.read_bytes() for file in list_folder(folder)}
    return {str(file.relative_to(folder)): [len(it), digest(it)] for file, it in sorted(contents.items())}


def begin_upload(url):
    s3("POST", f"{url}?uploads")


def list_uploads(url):
    """The URLs of the incomplete multipart uploads in the bucket that holds this URL."""
    bucket = url.removeprefix("s3://").partition("/")[0]
    page = ElementTree.fromstring(s3("GET", f"{bucket}?uploads"))
    return [f"s3://{bucket}/{it.findtext('{*}Key').lstrip('/')}" for it in page.iterfind("{*}Upload")]


def describe_objects(url):
    bucket, _, folder = url.removeprefix("s3://").partition("/")
    query, files = {"list-type": 2, "prefix": f"{folder}/"}, {}
    while True:
        page = ElementTree.fromstring(s3("GET", f"{bucket}?{urllib.parse.urlencode(query)}"))
        for entry in page.iterfind("{*}Contents"):
            key, size, *version = (
                entry.findtext("{*}" + it) for it in ["Key", "Size", "ETag", "LastModified"]
            )
            files[key.removeprefix(f"{folder}/")] = [int(size), digest("".join(version).encode())]
        if not (token := page.findtext("{*}NextContinuationToken")):
            return files
        query["continuation-token"] = token
