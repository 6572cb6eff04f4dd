"""A job that waits for the lost holders of its checkpoint."""

from pathlib import Path

from rig import Rig

VERTICES = 100_000
WAIT = "may have the only copy"


def start_job(rig: Rig, work_seconds: float) -> str:
    """Returns a job on four machines that has computed for so long, and has no checkpoint in the store."""
    Path("ring.tsv").write_text("".join(f"{n}\t{(n + 1) % VERTICES}\n" for n in range(VERTICES)))
    rig.add_coordinator("--store-bandwidth 1KiB")
    job = rig.form(4).submit("checksum --input ring.tsv --iterations 100000000 --workers 4")
    rig.until(job, lambda it: it["peer_checkpoint_superstep"] and it["seconds"]["compute"] > work_seconds)
    return job


def test_p416_a_small_job_uses_idle_workers_while_another_waits_for_its_lost_disks() -> None:
    Path("pair.tsv").write_text("src\tdst\n1\t2\n")
    with Rig() as rig:
        job = start_job(rig, work_seconds=10)
        for n in range(4):
            rig.kill(f"w{n}")
        for n in range(4, 9):
            rig.add_worker(f"w{n}")
        rig.await_workers(f"w{n}" for n in range(4, 9))
        rig.until(job, lambda it: WAIT in (it["reason"] or ""))
        rig.finish(rig.submit("wcc --input pair.tsv --workers 1"))
        status = rig.status(job)
        assert WAIT in (status["reason"] or ""), "the small job has stayed in the queue for the whole wait"
