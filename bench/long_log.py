#!/usr/bin/env python3
"""Times a coordinator's start, and measures its memory, on a store in which many jobs have expired.

The first coordinator reads the whole log and writes the snapshot. Each later one is timed until it has
answered for an expired job. The last line of standard output is JSON.

example:
  cargo build --release --bin lockstep --example lengthen_log && bench/long_log.py target/release
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path


def start(binary: Path, store: Path, job: str, awaits_snapshot: bool) -> dict[str, float]:
    def call(*words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([binary, *words, "--store", store], capture_output=True, text=True)

    began = time.monotonic()
    with subprocess.Popen([binary, "coordinator", "--store", store]) as coordinator:
        try:
            while (answer := call("status", job, "--json")).returncode != 0:
                assert coordinator.poll() is None, answer.stderr
            seconds = time.monotonic() - began
            assert json.loads(answer.stdout)["state"] == "done", answer.stdout
            while awaits_snapshot and not (store / "log-snapshot/base").exists():
                time.sleep(0.1)
            # The first sweep follows the start at once, and its memory counts too.
            time.sleep(5)
            peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{coordinator.pid}/status").read_text())
        finally:
            coordinator.terminate()
    return {"seconds": round(seconds, 2), "peak_mib": int(peak[0]) >> 10}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("build", type=Path, help="the folder of `lockstep` and examples/lengthen_log")
    parser.add_argument("--jobs", type=int, default=100_000, help="(100,000)")
    parser.add_argument("--objects", type=int, default=6, help="in the log for each job, at most (6)")
    parser.add_argument("--folder", help="where the store goes (the temporary folder)")
    options = parser.parse_args()
    binary, job = options.build / "lockstep", f"job-{options.jobs // 2}"
    with tempfile.TemporaryDirectory(prefix="bench-", dir=options.folder) as name:
        store, os.environ["XDG_STATE_HOME"] = Path(name) / "store", name
        words = f"run wcc --input generated:chain?length=1000 --output {name}/out --workers 2 --store {store}"
        subprocess.run([binary, *words.split()], check=True)
        counts = str(options.jobs), str(options.objects)
        subprocess.run([options.build / "examples/lengthen_log", store, *counts], check=True)
        result: dict[str, object] = {"log_objects": len(os.listdir(store / "log"))}
        # The model's own history is deleted by the first sweep, and until then it would keep every later job.
        subprocess.run(["rm", "-rf", store / "history", store / "jobs"], check=True)
        result["whole_log"] = start(binary, store, job, awaits_snapshot=True)
        result["snapshot"] = [start(binary, store, job, awaits_snapshot=False) for _ in range(3)]
    print(json.dumps(result))


if __name__ == "__main__":
    main()
