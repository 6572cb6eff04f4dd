"""Leads the tests, and the processes that they start, to this checkout's package and its dev build."""

import os
import shutil
import sys
from pathlib import Path

import pytest
from local_cluster import Cluster
from support import ROOT

BUILD = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "debug"

os.environ["PATH"] = os.pathsep.join([str(BUILD), str(Path(sys.executable).parent), os.environ["PATH"]])
os.environ["PYTHONPATH"] = str(ROOT / "python")


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as cluster:
        yield cluster


def pytest_addoption(parser):
    parser.addoption("--forbid-skips", action="store_true", help="fail a test that would skip")


def pytest_configure(config):
    config.addinivalue_line("markers", "needs(*commands): skip unless the system has these commands")


def pytest_runtest_setup(item):
    commands = [command for marker in item.iter_markers("needs") for command in marker.args]
    if missing := [command for command in commands if not shutil.which(command)]:
        pytest.skip(f"needs {', '.join(missing)}, which `scripts/test-operations --install` installs")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and item.config.getoption("--forbid-skips"):
        report.outcome, report.longrepr = "failed", report.longrepr[-1]
    return report
