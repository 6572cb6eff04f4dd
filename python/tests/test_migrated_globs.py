"""Migrating a job of the first release, which recorded nothing about the files that a glob gave it."""

import os
from pathlib import Path

import pytest
from sites import Site, attempt
from sites import site as site
from test_store_tools import HERE, migrate_in_place, unpack
from test_store_tools import isolated as isolated


@pytest.mark.parametrize("fate", ["kept", "removed", "replaced"])
def test_a_finished_job_never_passes_for_up_to_date(isolated: Site, fate: str) -> None:
    store = unpack("cfb7f4f-glob", HERE / "recordings")
    root = Path(store).parent
    if fate != "kept":
        os.remove(root / "links/b.tsv")
    if fate == "replaced":
        (root / "links/b.tsv").write_text("5 6\n")
        os.utime(root / "links/b.tsv", (0, 0))
    migrate_in_place(store)
    isolated.lead(store)
    job = f"wcc --input {root}/links/*.tsv --output {root}/labels --job-id labels --workers 1"
    reply = attempt(f"lockstep submit {job} --store {store}")
    assert (reply.returncode, "out of date" in reply.stderr) == (1, True), reply
