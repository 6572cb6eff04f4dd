"""webgraph-cli's HyperBall, from tab-separated edges to an array of centralities. Prints its times.

usage: webgraph_harmonic.py PROGRAMS INPUT NODES SCRATCH OUTPUT SEED

It adds up the hops from each vertex, so it is given the transpose. It needs the other direction too,
and an index of degrees. Its registers take a byte each, as Lockstep's do, which is its quicker setting.
"""

import json
import subprocess
import sys
import time
from pathlib import Path

from webgraph_job import THREADS, convert, run_logged, seconds_between


def main(programs: Path, folder: str, nodes: str, scratch: Path, output: Path, seed: str) -> None:
    began, transpose, forward = time.monotonic(), scratch / "transpose", scratch / "forward"
    scratch.mkdir()
    convert(programs / "webgraph", folder, nodes, transpose)
    for words in [
        ["transform", "transpose", *THREADS, transpose, forward],
        ["build", "ef", forward],
        ["build", "dcf", transpose],
    ]:
        subprocess.run(["env", f"TMPDIR={scratch}", programs / "webgraph", *map(str, words)], check=True)
    converted = time.monotonic()

    output.mkdir()
    options = ["--log2m", "6", "--hll8", "--harmonic", output / "harmonic.f32", "--fmt", "java", *THREADS]
    log = run_logged([programs / "webgraph-dist", "hyperball", transpose, forward, "--seed", seed, *options])
    phases = {
        "convert": converted - began,
        "load": converted - began,
        "compute": seconds_between(log, "Loading graph", "Storing the results"),
        "write": seconds_between(log, "Storing the results", "The command took"),
    }
    print(json.dumps(phases))


if __name__ == "__main__":
    programs, folder, nodes, scratch, output, seed = sys.argv[1:]
    main(Path(programs), folder, nodes, Path(scratch), Path(output), seed)
