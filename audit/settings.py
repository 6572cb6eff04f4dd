"""What a round's seed and theme decide about its cluster and its jobs."""

from random import Random

THEMES = [
    "mixed",
    "sigterm",
    "workers",
    "mixed",
    "network",
    "leaders",
    "mixed",
    "store",
    "commit",
    "workers",
    "store",
    "mixed",
    "uploads",
]
WORKER_COUNT, WORKER_MEGABITS_PER_SECOND, WORKER_MEBIBYTES = 10, 20, 512
# In these themes workers share machines, and jobs are wide enough to span several.
THEMES_OF_MACHINES = ["connections", "links", "machines", "bulk"]
MACHINE_SIZES = [[2, 2, 2, 2, 2], [3, 3, 2, 2], [4, 3, 2, 1], [3, 2, 2, 1, 1, 1]]
# This job has large frames, and fills most of its workers' memory.
BULK_JOB = ["checksum", "--no-combiner", "--iterations", 6, "--input", "generated:web?scale=20"]
BULK_SETTINGS = {"megabits_per_second": 200, "mebibytes": 160, "users": 1}
# Whatever side of a partition the leader is on, it has enough workers for this one job.
SPARED = {"users": 1, "job_workers": [3, 4], "is_meddling": False}
# The store is too slow to help these jobs, and no job of theirs waits for another.
UNAIDED = {"users": 1, "store_bandwidth": "4KiB", "is_meddling": False, "megabits_per_second": 10}
# Most of these themes have the default timeouts and bound on writers. Their faults come one at a time, with
# calm between them, so that each rollback has one cause. Jobs often have no spare, so workers join them.
RECOVERY_THEMES = {
    "copies": {"users": 3, "job_workers": [2, 5]},
    "moves": {"users": 2, "job_workers": [3, 8]},
    "returns": {"users": 1, "job_workers": [10, 10], "min_workers": 5},
    "racks": {"users": 1, "job_workers": [12, 16], "machine_sizes": [8, 4, 4]},
    "cramped": {"users": 1, "job_workers": [4, 6], "megabits_per_second": 200, "mebibytes": 128},
    "roads": {"users": 1, "job_workers": [3, 5], "megabits_per_second": 50},
    "disks": UNAIDED | {"job_workers": [4, 8], "machine_sizes": [2, 2, 2, 1, 1]},
    "zones": UNAIDED | {"job_workers": [5, 9], "machine_sizes": [1] * 9, "zone_count": 3},
    "fleet": UNAIDED | {"job_workers": [8, 12], "machine_sizes": [1] * 12},
    "shapes": {"users": 3, "job_workers": [1, 6], "machine_sizes": [3, 2, 2, 1, 1, 1], "shapes": 60}
    | {"megabits_per_second": 5},
    "paged": UNAIDED
    | {"job_workers": [4, 4], "min_workers": 4, "machine_sizes": [1] * 6}
    # Writing to a bucket takes more memory than this, so every job there would rightly be refused.
    | {"megabits_per_second": 200, "mebibytes": 88, "has_bucket": False},
    # The workers first have too little memory, and then the least that their job advises.
    "scratch": UNAIDED
    | {"machine_sizes": [1] * 8, "checkpoint_every": 3}
    | {"megabits_per_second": 200, "mebibytes": 20, "has_bucket": False},
    "phases": {"users": 1, "job_workers": [4, 8], "machine_sizes": [2, 2, 1, 1, 1, 1]}
    | {"megabits_per_second": 100, "is_meddling": False},
    "upgrade": {"users": 3, "job_workers": [3, 5], "is_meddling": False},
    "priorities": {"users": 4, "job_workers": [3, 8], "is_meddling": False},
    "saturated": {"users": 2, "job_workers": [3, 5]},
    "partitions": SPARED,
    "mounts": SPARED | {"has_bucket": False, "machine_sizes": [2, 2, 2, 2, 2]},
    "restores": {"users": 1, "job_workers": [3, 5], "has_bucket": False, "is_meddling": False},
    "outages": {"users": 2, "job_workers": [4, 5], "store_bandwidth": "32KiB", "is_meddling": False},
    "backlog": {"users": 1, "job_workers": [3, 5], "store_bandwidth": "96KiB", "is_meddling": False},
    "tight": {"users": 1, "job_workers": [4, 4], "store_bandwidth": "50KiB", "is_meddling": False}
    | {"megabits_per_second": 200, "mebibytes": 110, "checkpoint_every": 1},
}
# The faults of these themes last for up to two dozen failure timeouts, so they keep the short one.
LASTING_THEMES = ["partitions", "mounts"]
LONG_JOB = ["checksum", "--iterations", 1500, "--input", "generated:web?scale=14"]
# Every job of these themes asks the same. That of `returns` lasts long enough to take workers in again.
ONLY_JOBS = {
    "bulk": BULK_JOB,
    "cramped": ["checksum", "--iterations", 40, "--input", "generated:web?scale=20"],
    "paged": ["checksum", "--iterations", 100, "--input", "generated:web?scale=16&ids=random&copies=6"],
    "upgrade": ["checksum", "--iterations", 400, "--input", "generated:web?scale=14"],
    "roads": ["sssp", "--source", 1125750, "--input", "generated:road?side=1500"],
    "tight": ["checksum", "--iterations", 400, "--input", "generated:road?scale=19"],
} | dict.fromkeys(["returns", "restores", "outages", "backlog"], LONG_JOB)
# A round generates these from its seed, when one of its jobs has such a name for its input.
GRAPH_FILES = {
    "sorted": "web --scale 18 --files 5 --format parquet",
    "shuffled": "web --scale 18 --ids random --shuffle --uneven --files 7",
    "skewed": "power-law --scale 16 --files 4 --format parquet",
    "hubs": "power-law --scale 18 --files 4 --format parquet",
    "hashed": "web --scale 16 --ids random --copies 32 --files 8 --format parquet",
    "roads": "road --side 600 --files 3 --format csv",
    "chain": "chain --length 200000 --format parquet",
}
# Under every seed, page 131072 has links, and junctions 7200 to 7203 and 180300 are on fast roads.
# The other pages may have no edge, so the chain makes them vertices all the same.
WEB_SOURCES = "--vertices chain --vertex-column 1 --source 0,1,2,3,131072"
# These take seconds to load and to write. A round of `phases` draws among all, and one of `scratch` has one.
LARGE_JOBS = [
    "pagerank --iterations 80 --damping 0.99 --input sorted",
    "pagerank --iterations 60 --damping 0.99 --input shuffled",
    "pagerank --iterations 40 --damping 0.3 --input hubs",
    "pagerank --iterations 25 --input hashed",
    "checksum --iterations 80 --input sorted",
    "checksum --iterations 60 --input shuffled",
    "checksum --iterations 8 --no-combiner --input sorted",
    "sssp --source 7200,7201,7202,7203 --predecessors --input roads",
    f"sssp {WEB_SOURCES} --undirected --nearest --input sorted",
    "bfs --source 7200,180300 --each-source --max-distance 400 --input roads",
    "wcc --sizes --input shuffled",
    "louvain --input shuffled",
    "louvain --input roads",
    "scc --input sorted",
    "kcore --input skewed",
    "triangles --input sorted",
    "lcc --input skewed",
    "cdlp --iterations 6 --input sorted",
    "harmonic --registers 16 --input sorted",
]
DEFAULTS = {"has_defaults": True, "failure_timeout_seconds": 5, "max_store_transfers": 32}


def draw_settings(seed, chosen_themes, has_defaults):
    random, theme = Random(seed), chosen_themes[seed % len(chosen_themes)]
    has_machines = theme in THEMES_OF_MACHINES
    settings = {
        "seed": seed,
        "theme": theme,
        "has_bucket": random.random() < {"commit": 1, "uploads": 1, "store": 0.5}.get(theme, 0.25),
        "tls": random.choice(["always"] * 4 + ["auto", "never"]),
        "failure_timeout_seconds": 2,
        "retention_seconds": random.choice([5, 86400]),
        "max_queued_jobs": random.choice([1, 16]),
        "max_store_transfers": random.choice([2, 32]),
        "machine_sizes": random.choice(MACHINE_SIZES) if has_machines else [1] * WORKER_COUNT,
        "job_workers": [4, 9] if has_machines else [2, 4],
        "users": 3 if has_machines else 5,
        "megabits_per_second": WORKER_MEGABITS_PER_SECOND,
        "mebibytes": WORKER_MEBIBYTES,
    } | (BULK_SETTINGS if theme == "bulk" else {})
    settings["jobs"] = [ONLY_JOBS[theme]] if theme in ONLY_JOBS else []
    if theme in ["phases", "scratch"]:
        jobs = [job.split() for job in LARGE_JOBS]
        settings["jobs"] = jobs if theme == "phases" else [jobs[seed // len(chosen_themes) % len(jobs)]]
    if theme == "scratch":
        settings["min_workers"] = workers = random.choice([4, 6, 6])
        settings["job_workers"] = [workers, workers]
    if theme in RECOVERY_THEMES:
        # The checks need the history of every job.
        settings["retention_seconds"] = 86400
    if theme in ["copies", "moves", "returns"]:
        settings["store_bandwidth"] = random.choice([None, "256KiB"])
        settings["machine_sizes"] = random.choice([settings["machine_sizes"], random.choice(MACHINE_SIZES)])
    has_defaults |= theme in RECOVERY_THEMES and theme not in LASTING_THEMES
    return settings | RECOVERY_THEMES.get(theme, {}) | (DEFAULTS if has_defaults else {})
