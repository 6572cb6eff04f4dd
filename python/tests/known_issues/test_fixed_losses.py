"""The cases that first showed bugs which are now fixed."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

from cases import (
    add_workers,
    executors,
    is_running,
    kill,
    output_bytes,
    promise_state,
    reach,
    start_cluster,
    submit,
    watch,
)
from namespaces import Disk
from namespaces import disk as disk
from open_bugs import BrokenPromise
from sites import Process, Site, status
from sites import site as site
from support import wait_until


def test_a_job_advances_although_losses_come_faster_than_it_replays(site: Site) -> None:
    Path("edges.tsv").write_text(
        "".join(f"{n % 1000}\t{(n * n + n // 1000) % 1000}\n" for n in range(500_000))
    )
    workers = start_cluster(site, "abcd")
    submit("checksum --input edges.tsv --iterations 100000000 --checkpoint-every 1000000000 --workers 4")
    reach(is_running)
    time.sleep(30)
    for name in ("abcd" * 8)[:30]:
        kill(workers[name])
        workers |= add_workers(site, name)
        time.sleep(2)
    seen = status("job")
    if not (seen["peer_checkpoint_superstep"] or seen["checkpoint_superstep"]):
        raise BrokenPromise(f"the job is {seen['state']} in attempt {seen['attempt']}, and has no checkpoint")


def stop_if_writing(worker: Process) -> bool:
    for executor in executors(worker):
        with suppress(OSError):
            files = map(os.readlink, (executor / "fd").iterdir())
            if any("/disk/" in file and ".lockstep-unfinished-" in file for file in files):
                os.kill(int(executor.name), signal.SIGSTOP)
                return True
    return False


def test_the_parts_of_a_lost_attempt_make_room_for_the_next(site: Site, disk: Disk) -> None:
    Path("edges.tsv").write_text("".join(f"{n}\t{(7 * n + 1) % 2_000_000}\n" for n in range(2_000_000)))
    words = "checksum --input edges.tsv --iterations 3 --workers 4 --output-format tsv"
    workers = start_cluster(site, "abcd")
    disk.resize(1.5 * (size := output_bytes(words)))
    submit(f"{words} --output disk/out")
    deadline = time.monotonic() + 120
    while not (writer := next((name for name in workers if stop_if_writing(workers[name])), None)):
        assert time.monotonic() < deadline and not (disk.path / "out/_SUCCESS").exists()
    wait_until(lambda: disk.staged_bytes() > 0.6 * size)
    for executor in executors(workers[writer]):
        os.kill(int(executor.name), signal.SIGKILL)
    kill(workers[writer])
    add_workers(site, writer)
    seen = watch(seconds=90)
    assert seen["attempt"] > 1 and (seen["state"] == "done" or "No space" in seen["reason"]), seen
    promise_state("done", seen)
