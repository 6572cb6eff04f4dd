"""Leads the tests, and the processes that they start, to this checkout's package and its dev build."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Generator
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve() / "debug"

os.environ["PATH"] = os.pathsep.join([str(BUILD), str(Path(sys.executable).parent), os.environ["PATH"]])
os.environ["PYTHONPATH"] = str(ROOT / "python")
os.environ["XDG_CACHE_HOME"] = str(BUILD.parent / "cache")
os.environ["LOCKSTEP_CREATE_STORE"] = "1"


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """CI may not leave a test out, as it would one that needs root."""
    report = yield
    if os.environ.get("CI") == "true" and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome, report.longrepr = "failed", f"CI may not skip a test: {report.longrepr}"
    return report


@pytest.fixture(autouse=True)
def always_compile(request, monkeypatch):
    """A test of the compiler would otherwise pass without it, once it refused the test's program."""
    from lockstep import building

    def build(program, mode, arguments, build=building.build, **ids):
        return build(program, "always" if mode == "auto" else mode, arguments, **ids)

    if not request.node.get_closest_marker("interpreted"):
        monkeypatch.setattr(building, "build", build)


@pytest.fixture(autouse=True)
def no_connection_stays_open() -> Generator[None, None, None]:
    """An open connection would take the jobs of later tests that expect a local cluster."""
    from lockstep import client

    before = list(client._attached)
    yield
    left = [it for it in client._attached if it not in before]
    for cluster in left:
        client.Connection(cluster).close()
    assert not left, "the test has left a connection open"


@pytest.fixture
def temporary(tmp_path, monkeypatch):
    """Where this process and its children keep temporary files. The working folder is a new one too."""
    folder = tmp_path / "temporary"
    folder.mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    monkeypatch.chdir(tmp_path)
    return folder


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    """The URL of a running cluster's store: a folder, unless the Rust tests have lent their S3 server.

    Each module has its own, since a result that an earlier test still holds would lie in it.
    """
    url = os.environ.get("LOCKSTEP_TEST_STORE") or str(tmp_path_factory.mktemp("store"))
    words = f"setpriv --pdeathsig KILL lockstep cluster --workers 2 --threads 1 --store {url}".split()
    with subprocess.Popen(words) as cluster:
        yield url
        cluster.terminate()


@pytest.fixture
def cluster(store):
    import lockstep

    with lockstep.connect(store) as connection:
        yield connection
