"""Moving a store out of a bucket."""

import os
import subprocess
from pathlib import Path

import pytest
from bucket import Bucket, Request
from test_storage import bucket as bucket


def test_a_store_that_has_left_a_deleted_bucket_retires_its_url(
    bucket: Bucket, monkeypatch: pytest.MonkeyPatch
) -> None:
    with subprocess.Popen(["lockstep", "coordinator", "--store=s3://old/store"]) as leader:
        try:
            subprocess.run(["lockstep", "status", "--store=s3://old/store"], check=True)
        finally:
            leader.terminate()
    os.mkdir("store", 0o700)
    for key, content in bucket.objects.items():
        Path(key).parent.mkdir(parents=True, exist_ok=True)
        Path(key).write_bytes(content)

    def refuse(request: Request) -> None:
        request.reply(404, b"<Error><Code>NoSuchBucket</Code></Error>")

    for method in "do_GET", "do_HEAD":
        monkeypatch.setattr(Request, method, refuse)
    words = ["lockstep", "store", "alias", "--store=store"]
    urls = subprocess.run(words, check=True, capture_output=True, text=True).stderr
    assert "s3://old" not in urls
