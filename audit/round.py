"""One seed's cluster, with `record` as its client, under faults. `run` starts it in namespaces."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random

import themes
from client import Log, in_background, insist
from cluster import Cluster
from dealer import Dealer
from gauge import Gauge
from settings import GRAPH_FILES, RECOVERY_THEMES, THEMES, draw_settings
from upgrade import upgrade
from wiretap import Wiretap

CALM_SECONDS = 2.5


def main(options, seed):
    folder, scratch = Path(options["results"], str(seed)), Path(options["scratch"], str(seed))
    scratch.mkdir()
    os.environ["TMPDIR"] = str(scratch)
    settings = draw_settings(seed, options["themes"] or THEMES, options["defaults"])
    log, is_calm = Log(folder / "faults.jsonl"), settings["theme"] in RECOVERY_THEMES
    cluster = Cluster(options, settings, folder, scratch)
    jobs = [
        [cluster.generate(it, GRAPH_FILES[it], seed) if it in GRAPH_FILES else it for it in job]
        for job in settings["jobs"]
    ]
    if settings["theme"] == "scratch":
        how = ["--workers", settings["min_workers"], "--checkpoint-every", settings["checkpoint_every"]]
        settings["mebibytes"] = cluster.take_the_least_memory_for([*jobs[0], *how])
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
    words += ["--shapes", settings["shapes"]] if "shapes" in settings else []
    words += ["--plain"] * (settings["theme"] == "scratch")
    words += ["--binary", cluster.client.binary]
    passed_on = [name for name in ["katz", "answers", "seconds"] if options[name]]
    words += [word for name in passed_on for word in (f"--{name}", options[name])]
    words += ["--http", *cluster.client.http_addresses]
    words += ["--ports", *map(cluster.address, cluster.coordinators + cluster.workers)]
    words += [word for number, job in enumerate(jobs) for word in ["or" if number else "--", *job]]
    recorder = subprocess.Popen(map(str, words), stdout=subprocess.PIPE)
    recorder.stdout.readline()
    dealer, deck = (
        Dealer(cluster, log, settings["theme"]),
        themes.decks(settings["has_bucket"])[settings["theme"]],
    )
    if settings["theme"] == "upgrade":
        random = Random(f"{seed} upgrade")
        upgrade(dealer, insist(lambda: dealer.take_aim(random)), random)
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
