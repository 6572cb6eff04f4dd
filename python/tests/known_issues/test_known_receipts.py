"""An open bug in recognising a finished job. It has a page in journal/bugs."""

import shutil
from pathlib import Path

from sites import Site, attempt, do, status
from sites import site as site
from test_known_upkeep import demand, known
from test_store_tools import isolated as isolated
from test_store_tools import unpack


@known("finished-job-of-an-early-release-has-no-receipt")
def test_a_job_that_an_early_release_has_finished_is_not_cancelled_in_a_backup(isolated: Site) -> None:
    store = unpack("2fdcd74")
    root = Path(store).parent
    # This is all that the end of a job of that release leaves outside the store.
    shutil.copytree(root / "done", root / "running")
    shutil.rmtree(root / ".running.lockstep")
    do(f"lockstep store adopt --store {store}")
    isolated.lead(store)
    attempt(f"lockstep cancel running --store {store}")
    demand(status("running", store)["state"] != "cancelled", "the job is cancelled beside its marker")
