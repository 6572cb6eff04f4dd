"""Makes the README's picture of a job that has lost one worker and is waiting for another.

After `scripts/test-operations --install`, which builds and installs all that it needs:

    export PATH=target/debug:$PATH
    target/operations-venv/bin/python tests/operations/screenshot.py docs/job-page.png
"""

import sys
import tempfile
from pathlib import Path

from browser import chromium
from local_cluster import Cluster, free_port, kill, pause

JOB = "nightly-rank"

with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder)) as cluster, chromium() as browser:
    port = free_port()
    cluster.coordinator(port)
    workers = cluster.workers(*(f"crawl-{number}" for number in range(1, 10)))
    cluster.submit(JOB, "pagerank", "generated:web?scale=23", "--iterations", 80, "--checkpoint-every", 15)
    cluster.await_checkpoint(JOB, 35)
    kill(workers[2])
    cluster.await_checkpoint(JOB, 62)
    pause(workers[5])
    page = browser.new_page(viewport={"width": 1200, "height": 1200})
    page.goto(f"http://127.0.0.1:{port}/jobs/{JOB}")
    page.locator("#barrier.alert").wait_for()
    height = page.locator("#events").bounding_box()["y"] - 2
    page.screenshot(path=sys.argv[1], full_page=True, clip={"x": 0, "y": 0, "width": 1200, "height": height})
