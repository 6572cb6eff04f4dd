"""An open bug in which an old copy passes for a changed input. It has a page in journal/bugs."""

import json
import os
from pathlib import Path

import pytest
from sites import Site
from sites import site as site
from test_known_upkeep import demand, known
from test_store_moves import with_own_mounts


@pytest.mark.parametrize(
    "has_old_copy", [False, pytest.param(True, marks=known("an-old-input-fails-a-job-on-the-only-machine"))]
)
def test_a_job_waits_for_the_unlisted_disk_of_its_input(site: Site, has_old_copy: bool) -> None:
    os.mkdir("point")
    if has_old_copy:
        Path("point/edges.tsv").write_text("1 2\n")
    reply = with_own_mounts(
        """
        set -e
        mount -t tmpfs none point
        printf '1 2\\n2 3\\n' >point/edges.tsv
        setpriv --pdeathsig KILL lockstep coordinator --store store &
        lockstep submit wcc --input point/edges.tsv --output out --job-id job --store store >&2
        umount -l point
        setpriv --pdeathsig KILL lockstep worker --store store --threads 1 &
        until grep -qs point/edges.tsv reason; do
            lockstep status job --json --store store >status.json
            grep -o '"reason": *"[^"]*"' status.json >reason || :
        done
        """
    )
    assert reply.returncode == 0, reply.stderr
    demand((job := json.loads(Path("status.json").read_text()))["state"] != "failed", job["reason"])
