"""The DAG and the script of docs/nightly.md, under a real Airflow."""

import os
import re
import subprocess

from local_cluster import free_port
from support import ROOT, examples_in, status

AIRFLOW = ROOT / "target/airflow-venv/bin/airflow"
NIGHT = "2025-05-04"

# The links arrive only once the first try has ended.
LATE_LINKS = """#!/bin/sh
cd "$(dirname "$0")"
sh ./script "$@"
code=$?
echo $code >>exit-codes
[ -e links ] || mv late-links links
exit $code
"""


def test_airflow_retries_a_night_whose_links_are_late_and_a_rerun_leaves_its_ranks_alone(cluster, tmp_path):
    cluster.coordinator(free_port())
    cluster.workers("ash")
    (script,) = re.findall(r"^```sh\n(.*?)^```", (ROOT / "docs/nightly.md").read_text(), re.S | re.M)
    (dag,) = examples_in("docs/nightly.md", "Airflow", "python")
    files = {
        "script": script.replace("s3://crawl/cluster", str(cluster.store)).replace("s3://crawl/", ""),
        "nightly": LATE_LINKS,
        "airflow/dags/ranks.py": dag,
        f"late-links/{NIGHT}/edges.csv": "source,target\n1,2\n",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    (tmp_path / "nightly").chmod(0o755)
    environment = os.environ | {
        "AIRFLOW_HOME": str(tmp_path / "airflow"),
        "AIRFLOW__CORE__LOAD_EXAMPLES": "false",
        "AIRFLOW__CORE__DEFAULT_TASK_RETRY_DELAY": "1",
        "PATH": f"{tmp_path}:{os.environ['PATH']}",
    }

    def airflow(*words: str) -> None:
        subprocess.run([AIRFLOW, *words], env=environment, check=True, timeout=600)

    airflow("db", "migrate")
    airflow("dags", "test", "ranks", NIGHT)
    assert (tmp_path / "exit-codes").read_text().split() == ["1", "0"]
    assert status(cluster.store, f"ranks-{NIGHT}")["state"] == "done"
    marker = tmp_path / "ranks" / NIGHT / "_SUCCESS"
    committed = marker.stat().st_mtime_ns

    airflow("dags", "test", "ranks", NIGHT)
    assert (tmp_path / "exit-codes").read_text().split() == ["1", "0", "0"]
    assert marker.stat().st_mtime_ns == committed
