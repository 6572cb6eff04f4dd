"""One seed's cluster, with `record` as its client, under faults. `run` starts it in namespaces."""

import atexit
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random

import storage
import themes
from client import Client, Log, in_background, insist
from dealer import Dealer
from folder_faults import Disk
from gauge import Gauge
from machines import HTTP_PORT, LISTEN_PORT, Machine, Network
from wiretap import Wiretap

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
    "paged": UNAIDED
    | {"job_workers": [4, 4], "min_workers": 4, "machine_sizes": [1] * 6}
    # Writing to a bucket takes more memory than this, so every job there would rightly be refused.
    | {"megabits_per_second": 200, "mebibytes": 88, "has_bucket": False},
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
    "roads": ["sssp", "--source", 1125750, "--input", "generated:road?side=1500"],
    "tight": ["checksum", "--iterations", 400, "--input", "generated:road?scale=19"],
} | dict.fromkeys(["returns", "restores", "outages", "backlog"], LONG_JOB)
CALM_SECONDS, SATURATED_CORES = 2.5, 2
DEFAULTS = {"has_defaults": True, "failure_timeout_seconds": 5, "max_store_transfers": 32}


class Cluster:
    def __init__(self, options, settings, folder, scratch):
        self.coordinators = ["c0", "c1"]
        self.workers = [f"w{number}" for number in range(sum(settings["machine_sizes"]))]
        cores = sorted(os.sched_getaffinity(0))
        if settings["theme"] == "saturated":
            cores = Random(settings["seed"]).sample(cores, min(SATURATED_CORES, len(cores)))
        self.cores = ",".join(map(str, cores))
        self.network = Network([*self.coordinators, *self.workers, "store"])
        self.failure_timeout_seconds, self.folder, self.machines = (
            settings["failure_timeout_seconds"],
            folder,
            {},
        )
        self.megabits_per_second = settings["megabits_per_second"]
        numbers = [number for number, size in enumerate(settings["machine_sizes"]) for _ in range(size)]
        self.machine_names = {name: f"m{number}" for name, number in zip(self.workers, numbers, strict=True)}
        zone_count = settings.get("zone_count", 1)
        self.zones = {name: f"z{it % zone_count}" for name, it in zip(self.workers, numbers, strict=True)}
        self.disk = Disk(scratch)
        self.root = (
            self.start_bucket(options["weed"], settings["seed"])
            if settings["has_bucket"]
            else self.disk.folder
        )
        http = [self.address(name, HTTP_PORT) for name in self.coordinators]
        self.client = Client(options["binary"], f"{self.root}/store", http)
        policy = ["--retention", f"{settings['retention_seconds']}s"]
        policy += ["--max-queued-jobs", settings["max_queued_jobs"]]
        if not settings.get("has_defaults"):
            policy += ["--failure-timeout", f"{self.failure_timeout_seconds}s"]
            policy += ["--max-store-transfers", settings["max_store_transfers"]]
        if bandwidth := settings.get("store_bandwidth"):
            policy += ["--store-bandwidth", bandwidth]
        for name, address in zip(self.coordinators, http, strict=True):
            self.start_lockstep(name, "coordinator", "--http", address, *policy)
        self.scratch_volume = scratch = scratch / "workers"
        scratch.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "none", scratch], check=True)
        # A size of 0 means no limit, so the volume must never be empty.
        (scratch / "ballast").write_bytes(b"0")
        for name in self.workers:
            (scratch / name).mkdir()
            self.network.throttle(name, self.megabits_per_second)
            resources = [
                "--threads",
                1,
                "--memory",
                f"{settings['mebibytes']}MiB",
                "--scratch",
                scratch / name,
            ]
            resources += ["--machine", self.machine_names[name]] * (max(settings["machine_sizes"]) > 1)
            resources += ["--zone", self.zones[name]] * (zone_count > 1)
            self.start_lockstep(name, "worker", "--name", name, "--tls", settings["tls"], *resources)
            self.machines[name].scratch = scratch / name
        self.client.fetch_token()
        if not insist(self.is_whole):
            sys.exit("the cluster did not form")

    def machine_of(self, worker):
        """Returns the workers that have the same `--machine`. Each still has a namespace of its own."""
        return [name for name in self.workers if self.machine_names[name] == self.machine_names[worker]]

    def address(self, name, port=LISTEN_PORT):
        return f"{self.network.host(name)}:{port}"

    def start(self, name, words):
        self.machines[name] = Machine(name, words, self.folder / f"{name}.log")
        self.machines[name].start()

    def start_lockstep(self, name, *words):
        where = ["--store", self.client.store, "--listen", self.address(name)]
        self.start(name, ["taskset", "--cpu-list", self.cores, self.client.binary, *words, *where])

    def start_bucket(self, weed, seed):
        # SeaweedFS names sockets in /tmp after its ports, so those must differ even between namespaces.
        ports = {
            name: 2000 + seed % 1000 * 4 + n for n, name in enumerate(["master", "volume", "filer", "s3"])
        }
        for name, port in ports.items():
            atexit.register(Path(f"/tmp/seaweedfs-{name}-grpc-{port + 10000}.sock").unlink, missing_ok=True)
        keys = {"accessKey": "audit", "secretKey": "the-audits-own-key"}
        identities = [{"name": "audit", "credentials": [keys]}, {"name": "anonymous"}]
        config = self.disk.folder / "identities.json"
        config.write_text(json.dumps({"identities": [{**it, "actions": ["Admin"]} for it in identities]}))
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://{self.address('store', ports['s3'])}", AWS_REGION="us-east-1"
        )
        os.environ.update(AWS_ACCESS_KEY_ID=keys["accessKey"], AWS_SECRET_ACCESS_KEY=keys["secretKey"])
        words = [
            "env",
            "GOMAXPROCS=4",
            weed,
            "server",
            f"-dir={self.disk.folder}",
            f"-ip={self.network.host('store')}",
        ]
        words += ["-s3", f"-s3.config={config}", "-master.telemetry=false", "-master.peers=none"]
        words += [
            f"-filer.localSocket={self.disk.folder}/filer.sock",
            f"-s3.localSocket={self.disk.folder}/s3.sock",
        ]
        words += [f"-{name}.port={port}" for name, port in ports.items()]
        self.start("store", [*words, "-volume.max=100", "-master.volumeSizeLimitMB=1024"])
        insist(lambda: storage.s3("PUT", "audit"))
        insist(lambda: storage.s3("PUT", "audit/ready", b"yes"))
        return "s3://audit"

    def is_whole(self):
        _, view = self.client.ask_leader("/api/cluster") or (0, None)
        return view and len(view["workers"]) == len(self.workers) or None

    def logs(self):
        """An executor writes to its worker's."""
        return [machine.log for name, machine in self.machines.items() if name != "store"]

    def logs_with_secrets(self):
        secrets = [self.client.token, os.environ.get("AWS_SECRET_ACCESS_KEY")]
        return [log.name for log in self.logs() if any(it and it in log.read_text() for it in secrets)]

    def panics(self):
        lines = ((log.name, line) for log in self.logs() for line in log.read_text().splitlines())
        return [f"{name}: {line}" for name, line in lines if "panicked" in line]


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
    if theme in RECOVERY_THEMES:
        # The checks need the history of every job.
        settings["retention_seconds"] = 86400
    if theme in ["copies", "moves", "returns"]:
        settings["store_bandwidth"] = random.choice([None, "256KiB"])
        settings["machine_sizes"] = random.choice([settings["machine_sizes"], random.choice(MACHINE_SIZES)])
    has_defaults |= theme in RECOVERY_THEMES and theme not in LASTING_THEMES
    return settings | RECOVERY_THEMES.get(theme, {}) | (DEFAULTS if has_defaults else {})


def main(options, seed):
    folder, scratch = Path(options["results"], str(seed)), Path(options["scratch"], str(seed))
    scratch.mkdir()
    os.environ["TMPDIR"] = str(scratch)
    settings = draw_settings(seed, options["themes"] or THEMES, options["defaults"])
    log, is_calm = Log(folder / "faults.jsonl"), settings["theme"] in RECOVERY_THEMES
    cluster = Cluster(options, settings, folder, scratch)
    log.note("settings", **settings)
    wiretap = Wiretap(cluster, cluster.workers[0])
    gauge = Gauge([cluster.machines[name] for name in cluster.workers], log)
    words = [sys.executable, Path(__file__).with_name("record"), "--store", cluster.client.store]
    words += ["--data", cluster.root, "--results", folder, "--seed", seed, "--users", settings["users"]]
    words += ["--workers", *settings["job_workers"]]
    words += ["--min-workers", settings["min_workers"]] if "min_workers" in settings else []
    words += ["--checkpoint-every", settings["checkpoint_every"]] if "checkpoint_every" in settings else []
    words += [] if settings.get("is_meddling", True) else ["--no-meddling"]
    words += ["--priorities"] * (settings["theme"] == "priorities")
    passed_on = [name for name in ["binary", "katz", "answers", "seconds"] if options[name]]
    words += [word for name in passed_on for word in (f"--{name}", options[name])]
    words += ["--http", *cluster.client.http_addresses]
    words += ["--ports", *map(cluster.address, cluster.coordinators + cluster.workers)]
    words += ["--", *ONLY_JOBS[settings["theme"]]] if settings["theme"] in ONLY_JOBS else []
    recorder = subprocess.Popen(map(str, words), stdout=subprocess.PIPE)
    recorder.stdout.readline()
    dealer, deck = (
        Dealer(cluster, log, settings["theme"]),
        themes.decks(settings["has_bucket"])[settings["theme"]],
    )
    hands = [
        Random(f"{seed} hand {n}")
        for n in range(1 if is_calm or settings["theme"] in ["leaders", "store", "commit", "uploads"] else 2)
    ]
    for hand in [
        in_background(dealer.deal, deck, it, options["seconds"], CALM_SECONDS * is_calm) for it in hands
    ]:
        hand.join()
    code = recorder.wait()
    for name in cluster.machines:
        dealer.note_crash(name)
    log.note("wiretap", **wiretap.counts)
    log.note("memory", peak_bytes=gauge.peaks, limit_bytes=settings["mebibytes"] << 20)
    log.note("logs", with_secrets=cluster.logs_with_secrets(), panics=cluster.panics())
    for machine in cluster.machines.values():
        machine.kill()
    shutil.rmtree(scratch, ignore_errors=True)
    sys.exit(code)


if __name__ == "__main__":
    main(json.loads(sys.argv[1]), int(sys.argv[2]))
