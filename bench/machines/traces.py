"""Reads what the machines logged and sampled during one job."""

import bisect
import collections
import contextlib
import datetime
import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import usage

LINE = re.compile(r"(\S+Z) +[A-Z]+ (.*?)((?: \w+=\S+)*)$")
Fields = dict[str, str]


def log_lines(file: Path, began: float, ended: float) -> Iterator[tuple[float, str, Fields]]:
    for match in filter(None, map(LINE.match, file.read_text(errors="replace").splitlines())):
        moment = datetime.datetime.fromisoformat(match[1].replace("Z", "+00:00")).timestamp()
        if began <= moment <= ended:
            yield moment, match[2], dict(word.split("=", 1) for word in match[3].split())


def flat(sample: dict[str, Any]) -> collections.Counter[str]:
    """Times are in seconds of one core."""
    ticks = sample["cores"] | sample["programs"] | {"all": sum(sample["cores"].values())}
    return collections.Counter(
        {name: count / usage.TICKS_A_SECOND for name, count in ticks.items()} | sample["net"]
    )


@dataclass
class Machine:
    name: str
    moments: list[float] = field(default_factory=list)
    samples: list[collections.Counter[str]] = field(default_factory=list)
    # By attempt and phase, when each worker began and ended it.
    phases: dict[tuple[int, str], list[tuple[float, float]]] = field(default_factory=dict)
    # By attempt and number, the figures of each worker.
    supersteps: dict[tuple[int, int], list[dict[str, float]]] = field(default_factory=dict)
    requests: list[tuple[str, float]] = field(default_factory=list)

    def read_log(self, file: Path, began: float, ended: float) -> None:
        begun: dict[tuple[int, str], float] = {}
        for moment, message, fields in log_lines(file, began, ended):
            attempt, (word, _, rest) = int(fields.get("attempt", 0)), message.partition(" ")
            if message == "request":
                self.requests.append((fields["method"], int(fields["micros"]) / 1e6))
            elif message == "superstep":
                figures = {name: int(fields[name]) / 1e6 for name in ["computing", "on_links", "blocked"]}
                figures |= {"work": int(fields["work"]), "sent": int(fields["sent"]), "at": moment}
                self.supersteps.setdefault((attempt, int(fields["superstep"])), []).append(figures)
            elif rest == "begins":
                begun[attempt, word] = moment
            elif rest.startswith("took ") and (attempt, word) in begun:
                self.phases.setdefault((attempt, word), []).append((begun[attempt, word], moment))

    def read_samples(self, file: Path) -> None:
        for line in file.read_text().splitlines():
            with contextlib.suppress(json.JSONDecodeError):
                sample = json.loads(line)
                self.moments.append(sample["at"])
                self.samples.append(flat(sample))

    def used(self, began: float, ended: float) -> collections.Counter[str]:
        """Gives the growth of each count. An interval between two samples counts as far as it overlaps."""
        growth: dict[str, float] = collections.defaultdict(float)
        first = max(bisect.bisect(self.moments, began), 1)
        for index in range(first, min(bisect.bisect(self.moments, ended) + 1, len(self.moments))):
            earlier, later = self.moments[index - 1 : index + 1]
            share = (min(later, ended) - max(earlier, began)) / (later - earlier)
            for name, count in (self.samples[index] - self.samples[index - 1]).items():
                growth[name] += share * count
        return collections.Counter(growth)


def read_machines(folder: Path, began: float, ended: float) -> list[Machine]:
    """Each machine's results lie in a folder of their own. The leader's has no samples."""
    machines = []
    for results in sorted({file.parent for file in folder.rglob("*.log")}):
        machine = Machine(results.name)
        for file in [*results.glob("worker-*.log"), *results.glob("coordinator.log")]:
            machine.read_log(file, began, ended)
        for file in results.glob("*-ticks.jsonl"):
            machine.read_samples(file)
        machines.append(machine)
    return machines
