"""The Python blocks of a page, run in order as one script, as they are written but for their bucket."""

import os
import re
import subprocess
import sys
from datetime import date, timedelta
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


def blocks_of(page, language="python"):
    return re.findall(rf"^```{language}\n(.*?)^```", (ROOT / page).read_text(), re.DOTALL | re.MULTILINE)


def run_page(page, store, check=""):
    blocks = blocks_of(page)
    assert blocks
    script = "\n".join(blocks).replace("s3://bucket/cluster", store).replace("s3://bucket", str(Path.cwd()))
    Path("page.py").write_text(script + check)
    subprocess.run([sys.executable, "page.py"], check=True)


@pytest.mark.parametrize(
    "page", ["docs/python.md", "docs/programs.md", "docs/tables.md", "docs/deduplicate.md", "docs/paths.md"]
)
def test_the_examples_of_a_page_run(page, store, temporary):
    run_page(page, store)


def test_the_readmes_program_gives_the_ranks_of_the_built_in_one(store, temporary):
    check = """
import pytest
built_in = lockstep.pagerank("generated:web?scale=14").to_dict()
assert ranks.to_dict() == pytest.approx(built_in, rel=1e-9, abs=0)
"""
    run_page("README.md", store, check)


def test_the_tutorial_runs_and_its_job_loses_a_worker(temporary):
    # Whatever happens, the script's end takes its cluster along.
    script = "trap 'kill $(jobs -p) || true' EXIT\n" + "\n".join(blocks_of("docs/tutorial.md", "sh"))
    ran = subprocess.run(["bash", "-ec", script], stdout=subprocess.PIPE, text=True, check=True, timeout=600)
    assert ran.stdout.startswith("home\t") and "home\t3\n" in ran.stdout
    assert re.search("attempt[ =]2", Path("coordinator.log").read_text())


def test_the_worker_of_the_page_on_spot_machines_hands_over_and_exits_with_success(temporary):
    (block,) = blocks_of("docs/spot-machines.md", "sh")
    # Only the signal may take a worker from the job, however busy this machine is.
    block = block.replace("lockstep coordinator", "lockstep coordinator --failure-timeout 10m")
    subprocess.run(["bash", "-ec", "trap 'kill $(jobs -p) || true' EXIT\n" + block], check=True, timeout=600)
    assert re.search('event="?handover', Path("coordinator.log").read_text())


def test_the_nightly_page_ranks_a_part_of_the_crawl(temporary: Path) -> None:
    (block,) = blocks_of("docs/nightly.md", "console")
    script = re.sub(r"(lockstep run \w+)", r"\1 --workers 2 --threads 1", block.replace("$ ", ""))
    ran = subprocess.run(["bash", "-ec", script], stdout=subprocess.PIPE, check=True)
    assert b'"vertices":3' in ran.stdout and b'"edges":3' in ran.stdout


def test_crons_command_ranks_the_links_of_the_day(store, temporary):
    (script,), (entry,) = blocks_of("docs/nightly.md", "sh"), blocks_of("docs/nightly.md", "crontab")
    Path("nightly").write_text(script.replace("s3://crawl/cluster", store).replace("s3://crawl/", ""))
    Path("nightly").chmod(0o755)
    # Midnight may pass before the command looks at the date.
    today = date.today()
    for day in today, today + timedelta(days=1):
        Path(f"links/{day}").mkdir(parents=True)
        Path(f"links/{day}/edges.csv").write_text("source,target\n1,2\n")
    command = entry.split(maxsplit=5)[5].replace(r"\%", "%")
    subprocess.run(command, shell=True, check=True, env=os.environ | {"PATH": f".:{os.environ['PATH']}"})
    assert len(list(Path("ranks").glob("*/_SUCCESS"))) == 1
