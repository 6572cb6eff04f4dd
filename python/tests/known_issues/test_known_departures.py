"""Open bugs in planned departures. Each has a page in journal/bugs."""

import pytest
from sites import CHAIN, Site, status, stop, submit
from sites import site as site
from support import wait_until

PAGE = "journal/bugs/last-member-cannot-hand-over-to-a-spare.md"


class BrokenPromise(Exception):
    """Only this is expected, so that a mistake in setting a case up still fails its test."""


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=PAGE)
def test_the_only_member_of_a_job_without_checkpoints_hands_its_work_to_a_spare(site: Site) -> None:
    site.lead(options="--failure-timeout 60s")
    leaver = site.work("a", options="--notice 100s")
    submit(f"pagerank --input {CHAIN} --iterations 1000000000 --workers 1 --checkpoint-every 0")
    wait_until(lambda: status("ranks")["superstep"] > 100)
    site.work("b")
    stop(leaver)
    wait_until(lambda: (it := status("ranks"))["state"] == "running" and it["workers"][0]["name"] == "b")
    if redone := status("ranks")["supersteps_redone"]:
        raise BrokenPromise(f"{redone} supersteps are redone")
