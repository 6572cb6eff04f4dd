"""A round's coordinators, workers and store, each on a machine of its own."""

import atexit
import json
import os
import re
import subprocess
import sys
from pathlib import Path
from random import Random

import storage
from client import Client, insist
from folder_faults import Disk
from machines import HTTP_PORT, LISTEN_PORT, Machine, Network

SATURATED_CORES = 2
# This library spoils a worker's reads from a folder named `faulty`, while a file beside that says so.
SCRATCH_SHIM = Path(__file__).parents[1] / "crates/lockstep/tests/end_to_end/storage/scratch_reads.c"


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
        self.client, self.latest_binary = (
            Client(scratch / "lockstep", f"{self.root}/store", http),
            options["binary"],
        )
        self.install(options["earlier" if settings["theme"] == "upgrade" else "binary"])
        self.preloaded = []
        policy = ["--retention", f"{settings['retention_seconds']}s"]
        policy += ["--max-queued-jobs", settings["max_queued_jobs"]]
        if not settings.get("has_defaults"):
            policy += ["--failure-timeout", f"{self.failure_timeout_seconds}s"]
            policy += ["--max-store-transfers", settings["max_store_transfers"]]
        if bandwidth := settings.get("store_bandwidth"):
            policy += ["--store-bandwidth", bandwidth]
        # Earlier releases lack the option, and ignore the variable.
        os.environ["LOCKSTEP_CREATE_STORE"] = "1"
        for name, address in zip(self.coordinators, http, strict=True):
            self.start_lockstep(name, "coordinator", "--http", address, *policy)
        self.scratch_volume = scratch = scratch / "workers"
        scratch.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8g", "none", scratch], check=True)
        # A size of 0 means no limit, so the volume must never be empty.
        (scratch / "ballast").write_bytes(b"0")
        if settings["theme"] == "scratch":
            shim = scratch.with_name("shim.so")
            subprocess.run(["cc", "-shared", "-fPIC", "-O1", SCRATCH_SHIM, "-ldl", "-o", shim], check=True)
            self.preloaded = ["env", f"LD_PRELOAD={shim}"]
        for name in self.workers:
            own_scratch = scratch / name / "faulty"
            own_scratch.mkdir(parents=True)
            self.network.throttle(name, self.megabits_per_second)
            resources = [
                "--threads",
                1,
                "--memory",
                f"{settings['mebibytes']}MiB",
                "--scratch",
                own_scratch,
            ]
            resources += ["--machine", self.machine_names[name]] * (max(settings["machine_sizes"]) > 1)
            resources += ["--zone", self.zones[name]] * (zone_count > 1)
            self.start_lockstep(name, "worker", "--name", name, "--tls", settings["tls"], *resources)
            self.machines[name].scratch = own_scratch
        self.client.fetch_token()
        if not insist(self.is_whole):
            sys.exit("the cluster did not form")

    def install(self, binary: str) -> None:
        """Every process that starts from now on runs this binary."""
        link = Path(self.client.binary).with_suffix(".new")
        link.symlink_to(binary)
        link.replace(self.client.binary)

    def generate(self, name: str, recipe: str, seed: int) -> str:
        """Writes a graph among the inputs unless it is there, and returns its URL."""
        url = f"{self.root}/inputs/{name}"
        if not storage.list_names(url):
            reply = self.client.run("generate", *recipe.split(), "--seed", seed, "--output", url)
            assert reply["code"] == 0, reply
        return url

    def take_the_least_memory_for(self, job: list[object]) -> int:
        """Has the job refused, and restarts the workers as it advises. Returns their mebibytes."""
        self.client.call("submit", *job, "--job-id", "refused", "--output", f"{self.root}/outputs/refused")
        self.client.call("wait", "refused")
        reason = json.loads(self.client.call("status", "refused", "--json")["stdout"])["reason"]
        mebibytes = int(re.findall(r"--memory (\d+)MiB", reason)[0])
        for machine in (self.machines[name] for name in self.workers):
            machine.kill()
            machine.words[machine.words.index("--memory") + 1] = f"{mebibytes}MiB"
        for name in self.workers:
            self.machines[name].start()
        return mebibytes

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
        self.start(
            name, ["taskset", "--cpu-list", self.cores, *self.preloaded, self.client.binary, *words, *where]
        )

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
