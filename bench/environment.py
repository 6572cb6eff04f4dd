"""The other engines and the plotting library, in target/: a virtual environment, and the programs of one crate."""

import shutil
import sys

from common import ROOT, call

ENGINES = ROOT / "bench" / "engines"
FOLDER = ROOT / "target" / "bench-venv"
PYTHON = FOLDER / "bin" / "python"
REQUIREMENTS = ENGINES / "requirements.txt"
WEBGRAPH_VERSION = "0.5.0"
WEBGRAPH_FOLDER = ROOT / "target" / "bench-webgraph"


def install():
    """Does nothing if the pinned versions are there already."""
    # The copy is made last, so an installation that was interrupted or is out of date is done again.
    installed = FOLDER / REQUIREMENTS.name
    if installed.exists() and installed.read_text() == REQUIREMENTS.read_text():
        return
    print(f"Installing {REQUIREMENTS} into {FOLDER}", file=sys.stderr)
    call(sys.executable, "-m", "venv", "--clear", FOLDER)
    call(PYTHON, "-m", "pip", "install", "--requirement", REQUIREMENTS)
    shutil.copy(REQUIREMENTS, installed)


def install_webgraph():
    """Returns the folder of webgraph-cli's programs. Cargo builds nothing if the pinned version is there already."""
    print(f"Installing webgraph-cli {WEBGRAPH_VERSION} into {WEBGRAPH_FOLDER}, unless it is there", file=sys.stderr)
    call("cargo", "install", "webgraph-cli", "--version", WEBGRAPH_VERSION, "--locked", "--root", WEBGRAPH_FOLDER)
    return WEBGRAPH_FOLDER / "bin"


def version(package):
    return dict(line.split("==") for line in REQUIREMENTS.read_text().split())[package]
