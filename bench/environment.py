"""The other engines and the plotting library, in target/: a virtual environment, the programs of one crate, and two jars."""

import shutil
import sys

from common import ROOT, call

ENGINES = ROOT / "bench" / "engines"
FOLDER = ROOT / "target" / "bench-venv"
PYTHON = FOLDER / "bin" / "python"
REQUIREMENTS = ENGINES / "requirements.txt"
WEBGRAPH_VERSION = "0.5.0"
WEBGRAPH_FOLDER = ROOT / "target" / "bench-webgraph"
GRAPHFRAMES_VERSION = "0.12.3"
GRAPHFRAMES_FOLDER = ROOT / "target" / "bench-graphframes"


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


def install_graphframes():
    """Returns GraphFrames' jars, which Maven fetches unless they are there."""
    jars = {
        name: GRAPHFRAMES_FOLDER / f"{name}-{GRAPHFRAMES_VERSION}.jar"
        for name in ["graphframes-spark4_2.13", "graphframes-graphx-spark4_2.13"]
    }
    for name, jar in jars.items():
        if not jar.exists():
            artifact = f"io.graphframes:{name}:{GRAPHFRAMES_VERSION}"
            call("mvn", "dependency:copy", f"-Dartifact={artifact}", f"-DoutputDirectory={GRAPHFRAMES_FOLDER}")
    return list(jars.values())


def version(package):
    return dict(line.split("==") for line in REQUIREMENTS.read_text().split())[package]
