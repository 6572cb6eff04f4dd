"""The virtual environment in target/ that holds the other engines and the plotting library."""

import shutil
import sys

from common import ROOT, call

ENGINES = ROOT / "bench" / "engines"
FOLDER = ROOT / "target" / "bench-venv"
PYTHON = FOLDER / "bin" / "python"
REQUIREMENTS = ENGINES / "requirements.txt"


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


def version(package):
    return dict(line.split("==") for line in REQUIREMENTS.read_text().split())[package]
