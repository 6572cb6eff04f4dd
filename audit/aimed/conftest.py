"""What the cases share. Each runs in a folder of its own."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest
from rig import Rig


@pytest.fixture(autouse=True)
def own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert os.getppid() <= 1, "these cases change the network and mounts, so start them with audit/aimed/run"
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def rig() -> Iterator[Rig]:
    """A coordinator and four workers."""
    with Rig() as cluster:
        yield cluster.form(4)
