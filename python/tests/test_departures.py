"""A planned departure costs no work."""

from sites import CHAIN, Site, status, stop, submit
from sites import site as site
from support import wait_until


def test_the_only_member_of_a_job_without_checkpoints_hands_its_work_to_a_spare(site: Site) -> None:
    site.lead(options="--failure-timeout 60s")
    leaver = site.work("a", options="--notice 100s")
    submit(f"pagerank --input {CHAIN} --iterations 1000000000 --workers 1 --checkpoint-every 0")
    wait_until(lambda: status("ranks")["superstep"] > 100)
    site.work("b")
    stop(leaver)
    wait_until(lambda: (it := status("ranks"))["state"] == "running" and it["workers"][0]["name"] == "b")
    after = status("ranks")
    assert (after["attempt"], after["supersteps_redone"]) == (1, 0)
