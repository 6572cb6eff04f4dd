"""Files in a store's folder or bucket. The Rust tests run this file again, with its store in a bucket."""

import multiprocessing
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

import lockstep
from lockstep import storage


def test_a_file_is_read_only_in_the_version_that_was_listed(store: str) -> None:
    folder = f"{store}/versions"
    assert storage.versions(folder) == {}
    for content in b"first", os.urandom(40 << 20):
        before = storage.versions(folder)
        with storage.creating(f"{folder}/a") as file:
            file.write(content)
        with storage.reading(f"{folder}/a", storage.versions(folder)["a"]) as file:
            assert file.read() == content
    with (
        pytest.raises(OSError, match="changed since it was listed"),
        storage.reading(f"{folder}/a", before["a"]),
    ):
        pass
    storage.Scratch(folder).remove()
    assert storage.versions(folder) == {}


def test_a_table_goes_to_the_commands_server_with_settings_that_only_the_command_knows(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    requests = []

    class Denier(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            requests.append((self.command, self.path, self.headers))
            self.rfile.read(int(self.headers.get("content-length", 0)))
            self.send_error(403)

        do_GET = do_POST = do_PUT

    for name in os.environ:
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    with ThreadingHTTPServer(("127.0.0.1", 0), Denier) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name, value in {
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "ann",
            "AWS_SECRET_ACCESS_KEY": "secret",
            "AWS_REQUEST_PAYER": "true",
            "AWS_SERVER_SIDE_ENCRYPTION": "AES256",
        }.items():
            monkeypatch.setenv(name, value)
        client = lockstep.Connection(lockstep.cluster.RunningCluster("s3://bucket/cluster"))
        with (
            pytest.warns(UserWarning, match="left behind"),
            pytest.raises(
                lockstep.UnavailableError, match="(?s)cannot write the table.*check the credentials"
            ),
        ):
            client.wcc([(1, 2)], output="s3://bucket/out")
        server.shutdown()
    method, path, headers = requests[0]
    assert (
        method == "PUT" and path.endswith("/edges.parquet") and "Credential=ann/" in headers["authorization"]
    )
    assert (headers["x-amz-request-payer"], headers["x-amz-server-side-encryption"]) == (
        "requester",
        "AES256",
    )


def test_a_temporary_folder_is_removed_although_its_entries_vanish_meanwhile(tmp_path, monkeypatch):
    (folder := tmp_path / "scratch").mkdir()
    for name in "claim", "token", "part":
        (folder / name).touch()
    unlink = os.unlink

    def lose_the_race(*arguments, **options):
        unlink(*arguments, **options)
        raise FileNotFoundError

    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", lose_the_race)
        storage.Scratch(str(folder)).remove()
    assert not folder.exists()


def test_an_upload_ends_although_a_process_was_forked_meanwhile(tmp_path: Path) -> None:
    with storage._command("files", "put", f"{tmp_path}/table") as upload:
        assert upload.stdin is not None
        upload.stdin.write(b"rows")
        with multiprocessing.get_context("fork").Pool(1):
            upload.communicate(timeout=60)
    assert (tmp_path / "table").read_bytes() == b"rows"
