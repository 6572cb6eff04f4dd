"""Questions on graphs of odd shapes and sizes, which each seed draws afresh."""

from collections.abc import Callable
from random import Random

import numpy as np
import reference
from questions import Question

Ends = tuple[np.ndarray, np.ndarray]
SIZES = [2, 3, 9, 70, 600, 3000, 3000, 20_000, 20_000, 60_000]
# The references of the other programs are plain Python, and take too long on more vertices than this.
SMALL_SIZE, FAST_PROGRAMS = 3000, ["pagerank", "checksum", "sssp", "wcc", "reshape"]
PROGRAMS = [*FAST_PROGRAMS * 2, "bfs", "cdlp", "scc", "kcore", "triangles"]


def draw_ends(random: Random, size: int) -> tuple[str, Ends]:
    numbers, every = np.random.default_rng(random.getrandbits(32)), np.arange(size)
    edges, cycle, width = size * random.choice([2, 8]), random.choice([2, 17, 150]), int(size**0.5)

    def below(limit: float, count: int = edges) -> np.ndarray:
        return numbers.integers(0, max(int(limit), 1), count)

    def sites() -> Ends:
        sources = below(size)
        return sources, np.where(numbers.random(edges) < 0.97, sources // 64 * 64 + below(64), below(size))

    shapes: dict[str, Callable[[], Ends]] = {
        "hubs": lambda: (below(size * 0.7), (size * numbers.random(edges) ** 4).astype(int)),
        "sinks": lambda: (below(size * 0.02), below(size)),
        "sparse": lambda: (below(size, size + 4), below(size, size + 4)),
        "cycles": lambda: (np.tile(every, 2), np.tile(every // cycle * cycle + (every + 1) % cycle, 2)),
        "star": lambda: (np.r_[every * 0, every], np.r_[every, every * 0 + random.randrange(2)]),
        "bipartite": lambda: (below(size / 2), size + below(size / 2)),
        "sites": sites,
        "grid": lambda: (np.r_[every, every, every + 1], np.r_[every + 1, every + width, every]),
    }
    name = random.choice(list(shapes))
    return name, shapes[name]()


def draw(random: Random) -> Question:
    program, numbers = random.choice(PROGRAMS), np.random.default_rng(random.getrandbits(32))
    size = random.choice([it for it in SIZES if it <= SMALL_SIZE or program in FAST_PROGRAMS])
    shape, (sources, targets) = draw_ends(random, size)
    count = max(sources.max(), targets.max()) + 1
    ids = random.choice(
        [np.arange(count), numbers.permutation(count), numbers.integers(0, 2**64, count, np.uint64)]
    )
    graph = reference.Graph(ids[sources], ids[targets], numbers.random(len(sources)) * 9)
    choices: dict[str, dict[str, float]] = {
        "pagerank": {
            "iterations": random.choice([1, 2, 3, 20, 100, 300]),
            "damping": random.choice([0.85, 0.999]),
        },
        "checksum": {"iterations": random.choice([20, 100])},
        "reshape": {"rounds": 20, "every": random.choice([1, 3, 7])},
        "cdlp": {"iterations": 10},
        "sssp": {"source": int(ids[sources[0]])},
        "bfs": {"source": int(ids[sources[0]])},
    }
    options = choices.get(program, {})
    words = [program, *(f"--{name}={value}" for name, value in options.items())]
    files = graph.files("{}") if program == "sssp" or random.random() < 0.5 else graph.parquet_files()
    name, values = f"{shape}-{size}-{random.getrandbits(32)}", getattr(reference, program)(graph, **options)
    return Question(program, words, name, files, len(sources), graph.ids, values)
