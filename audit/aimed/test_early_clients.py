"""A client that submits a job before the first leader of a moved store has started, on a real S3 server."""

import subprocess
import time

import pytest
from rig import BINARY, Rig, succeed
from test_uploaded_parts import SMALL, keys, move
from test_uploaded_parts import s3 as s3


@pytest.mark.usefixtures("s3")
@pytest.mark.parametrize("is_early", [False, True])
def test_p435_an_early_clients_output_lies_in_the_moved_store(is_early: bool) -> None:
    with Rig("s3://audit/old") as rig:
        rig.form(0)
    move("old/", "new/")
    succeed("store alias --store s3://audit/new")
    words = f"submit {SMALL} --output s3://audit/new/data/ranks --job-id ranks --store s3://audit/new"
    with Rig("s3://audit/new") as rig:
        if not is_early:
            rig.form(1)
        with subprocess.Popen([BINARY, *words.split()]) as client:
            if is_early:
                time.sleep(2)
                rig.form(1)
        assert client.returncode == 0
        succeed("wait ranks --store s3://audit/new")
    assert keys("new/data/ranks/_SUCCESS"), keys("old/")
