"""Moving a store out of a bucket."""

import os
import subprocess
from pathlib import Path

import pytest
from bucket import Bucket, Request
from test_storage import bucket as bucket


def copy_to_disk(bucket: Bucket) -> None:
    os.mkdir("store", 0o700)
    for key, content in bucket.objects.copy().items():
        Path(key).parent.mkdir(parents=True, exist_ok=True)
        Path(key).write_bytes(content)


def test_a_store_that_has_left_a_deleted_bucket_retires_its_url(
    bucket: Bucket, monkeypatch: pytest.MonkeyPatch
) -> None:
    with subprocess.Popen(["lockstep", "coordinator", "--store=s3://old/store"]) as leader:
        try:
            subprocess.run(["lockstep", "status", "--store=s3://old/store"], check=True)
        finally:
            leader.terminate()
    copy_to_disk(bucket)

    def refuse(request: Request) -> None:
        request.reply(404, b"<Error><Code>NoSuchBucket</Code></Error>")

    for method in "do_GET", "do_HEAD":
        monkeypatch.setattr(Request, method, refuse)
    words = ["lockstep", "store", "alias", "--store=store"]
    urls = subprocess.run(words, check=True, capture_output=True, text=True).stderr
    assert "s3://old" not in urls


def test_an_alias_of_a_backup_leaves_a_live_store_that_it_may_not_read_usable(
    bucket: Bucket, monkeypatch: pytest.MonkeyPatch
) -> None:
    serve = Request.do_GET

    def check_key(request: Request) -> None:
        if "=other/" in request.headers["Authorization"]:
            request.reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        else:
            serve(request)

    for method in "do_GET", "do_HEAD":
        monkeypatch.setattr(Request, method, check_key)
    status = ["lockstep", "status", "--store=s3://live/store"]
    with subprocess.Popen(["lockstep", "coordinator", "--store=s3://live/store"]) as leader:
        try:
            subprocess.run(status, check=True)
            copy_to_disk(bucket)
            alias = ["lockstep", "store", "alias", "--store=store"]
            subprocess.run(alias, env=os.environ | {"AWS_ACCESS_KEY_ID": "other"})
            subprocess.run(status, check=True)
        finally:
            leader.terminate()
