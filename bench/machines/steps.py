"""The jobs that a series can run, and the order of each programme."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Job:
    program: str
    iterations: int | None = None
    scenario: str | None = None
    exchange: str | None = None
    # Those of the program, which `verify` needs too.
    options: tuple[str, ...] = ()
    job_options: tuple[str, ...] = ()


NO_CHECKPOINTS = ("--checkpoint-every", "0")

JOBS = {
    # On a graph of a few edges, so that a superstep is little but its barrier.
    "empty": Job("pagerank", 300, job_options=NO_CHECKPOINTS),
    "plain": Job("pagerank", 50),
    **{f"plain-{trial}": Job("pagerank", 50) for trial in [2, 3]},
    "unprotected": Job("pagerank", 50, job_options=NO_CHECKPOINTS),
    "direct": Job("pagerank", 50, exchange="direct"),
    "relayed": Job("pagerank", 50, exchange="relayed"),
    **{f"main-{trial}": Job("pagerank", 50, "main") for trial in [1, 2, 3]},
    "checksum": Job("checksum", 3),
    # The driver chooses enough iterations for the zombie to wake before the end.
    "pause": Job("checksum", scenario="pause"),
    **{scenario: Job("pagerank", 50, scenario) for scenario in ["one", "early", "frozen", "two", "ten", "quarter", "lean"]},
    "duplicates": Job("wcc", scenario="two-early"),
    "wcc": Job("wcc"),
    "sssp": Job("sssp"),
    "sssp-kill": Job("sssp", scenario="halfway"),
    "sssp-tree": Job("sssp", options=("--predecessors",)),
}

# `doctor` comes after `plain`, whose bytes it exchanges.
PROGRAMMES = {
    "three": ["plain", "plain-2", "plain-3"],
    "dense": ["plain", "doctor", "main-1", "main-2", "main-3"],
    "wide": ["barrier", "empty", "plain", "doctor", "main-1", "pause", "main-2", "main-3", "ten", "wcc"],
    "fleet": ["unprotected", "plain", "main-1", "two", "quarter"],
    "roads": ["sssp", "sssp-kill", "wcc"],
}
