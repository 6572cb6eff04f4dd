"""How `bench/peers` runs another engine, and what it needs of one."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import common
import environment
from common import call
from environment import ENGINES

Figures = dict[str, Any]

SPARK_SHARE_OF_MEMORY = 0.6
SPARK_PARTITIONS_A_CORE = 3


class SparkJob:
    """A Scala program of `bench/engines`, in Spark's local mode."""

    def __init__(self, name: str, cores: int, folder: Path, jars: Sequence[Path] = ()) -> None:
        if not shutil.which("java"):
            sys.exit("Spark needs Java 17 or later; install it, or choose other --peers")
        self.name, self.cores, self.folder = name, cores, folder
        self.home = next(environment.FOLDER.glob("lib/*/site-packages/pyspark"))
        self.jar = folder / f"{name}.jar"
        self.class_path = ":".join(map(str, [self.home / "jars" / "*", *jars]))
        self.version = f"{environment.version('pyspark')}, {call('java', '--version').splitlines()[0]}"
        # Spark ships a Scala compiler.
        scalac = ["java", "-cp", self.class_path, "scala.tools.nsc.Main", "-usejavacp"]
        call(*scalac, "-d", self.jar, ENGINES / f"{name}.scala", ENGINES / "Phases.scala")

    def run(self, edges: Path, output: Path, argument: object) -> Figures:
        heap_mib = int(common.machine_memory_bytes() * SPARK_SHARE_OF_MEMORY) >> 20
        settings = {
            "master": f"local[{self.cores}]",
            "driver.memory": f"{heap_mib}m",
            "driver.extraClassPath": self.class_path,
            "driver.extraJavaOptions": f"-Xms{heap_mib}m -XX:+UseParallelGC -XX:+UseTransparentHugePages",
            "driver.host": "127.0.0.1",
            "local.dir": self.folder / "spark-scratch",
            "checkpoint.dir": self.folder / "spark-checkpoints",
            "ui.enabled": "false",
        }
        submit = ["env", f"SPARK_HOME={self.home}", self.home / "bin" / "spark-submit", "--class", self.name]
        submit += [word for name, value in settings.items() for word in ["--conf", f"spark.{name}={value}"]]
        return run_peer(
            [*submit, self.jar, edges, output, argument, self.cores * SPARK_PARTITIONS_A_CORE], output
        )


def run_peer(command: Sequence[object], output: Path) -> Figures:
    """Runs a job that prints its phases. No peer syncs its output, so that is added to `write`."""
    log = output.with_suffix(".log")
    began = time.monotonic()
    with log.open("w") as errors:
        process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=errors)
    assert process.stdout
    try:
        printed = process.stdout.read()
    except BaseException:
        process.kill()
        raise
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{' '.join(map(str, command))} failed:\n{log.read_text()[-4000:]}")
    exited = time.monotonic()
    sync_folder(output)
    synced = time.monotonic()
    seconds = json.loads(printed.splitlines()[-1])
    seconds["write"] += synced - exited
    return {**seconds, "command": synced - began, "peak_memory_bytes": usage.ru_maxrss * 1024}


def sync_folder(folder: Path) -> None:
    for path in [*folder.iterdir(), folder, folder.parent]:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
