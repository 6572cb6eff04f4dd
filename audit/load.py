"""Several users who submit one job after another, and strangers, all drawn from a seed. It deals no fault."""

import threading
import time
from random import Random

import storage
import strangers
from client import in_background, insist, now
from recorder import Recorder

CANCELLED_SHARE, CLASHING_SHARE = 0.1, 0.2
SURVEY_EVERY_SECONDS = 0.5
# Long enough, at a short retention, for the code that the last submissions sent to be due to go.
LAST_SWEEP_SECONDS = 4


class Load:
    def __init__(self, options, client, log, questions):
        self.options, self.client, self.log, self.questions = options, client, log, questions
        self.recorders, self.is_over, self.is_submitting = [], threading.Event(), True

    def run(self):
        options = self.options
        for address in self.client.http_addresses:
            in_background(self.survey, address)
        in_background(self.watch_ended_outputs)
        in_background(self.intrude, Random(f"{options.seed} strangers"))
        users = [in_background(self.use, user) for user in range(options.users)]
        time.sleep(options.seconds)
        self.is_submitting = False
        time.sleep(options.linger)
        for user in users:
            user.join()
        self.look_back()
        self.is_over.set()

    def draw_options(self, random):
        workers = random.randint(*self.options.workers)
        words = ["--workers", workers, "--output-format", random.choice(["parquet", "parquet", "tsv", "csv"])]
        words += random.choice([[], *(["--checkpoint-every", it] for it in [0, 1, 5, 20, 100, 100])])
        words += random.choice([[], [], ["--exchange", "relayed"]])
        words += random.choice([[], [], ["--strict"]])
        return words, random.choice([1, (workers + 1) // 2, workers])

    def use(self, user):
        random, count, freed = Random(f"{self.options.seed} user {user}"), 0, None
        while self.is_submitting:
            count += 1
            job = f"s{self.options.seed}-{user}-{count}"
            output = freed or f"{self.options.data}/outputs/{job}"
            freed = self.run_job(
                Recorder(self.client, self.log, job, output), random.choice(self.questions), random
            )

    def run_job(self, recorder, question, random):
        """Gives the output folder if the job has left it free."""
        options = self.options
        where = ["--input", f"{options.data}/inputs/{question.graph}"] if question.graph else []
        words, min_workers = self.draw_options(random)
        binary = options.katz if question.program == "katz" else None
        fate, delay_seconds, way = (
            random.random(),
            random.expovariate(0.4),
            random.choice(["command", "http"]),
        )
        if not recorder.submit([*question.words, *where, *words], min_workers, binary):
            return None
        self.recorders.append(recorder)
        rival = ["checksum", "--iterations", 1, "--input", "generated:chain?length=9", "--workers", 1]

        def meddle():
            recorder.has_ended.wait(delay_seconds)
            if fate < CANCELLED_SHARE:
                recorder.cancel(way)
            elif fate < CANCELLED_SHARE + CLASHING_SHARE and "--doom" not in question.words:
                recorder.clash("id", rival)
                recorder.clash("output", rival)

        meddler = in_background(meddle)
        code = recorder.follow(options.limit)
        meddler.join()
        if code == 0 and question.graph:
            recorder.note("answer", **insist(lambda: question.measure(recorder.output)) or {})
        elif code == 0:
            recorder.verify(question.words)
        recorder.look_at_history()
        return recorder.leave_output() if code == 1 and not insist(recorder.look_at_output) else None

    def survey(self, address):
        last = None
        while not self.is_over.wait(SURVEY_EVERY_SECONDS):
            asked = now()
            if cluster := self.client.http(address, "/api/cluster")[1]:
                facts = {"jobs": {job["job"]: job["state"] for job in cluster["jobs"]}}
                facts["workers"] = sorted(worker["name"] for worker in cluster["workers"])
                facts["peak_store_transfers"] = cluster["peak_store_transfers"]
                if facts != last:
                    self.log.note("cluster", asked=asked, address=address, **facts)
                last = facts

    def watch_ended_outputs(self):
        while not self.is_over.wait(2):
            for recorder in [it for it in self.recorders if it.has_ended.is_set()]:
                recorder.look_at_output()

    def intrude(self, random):
        while self.is_submitting:
            time.sleep(random.uniform(0.2, 1))
            if not (self.recorders and self.options.ports and self.client.http_addresses):
                continue
            job, address = self.recorders[-1].job, random.choice(self.options.ports)
            in_background(
                strangers.by_http,
                self.log,
                Random(random.random()),
                random.choice(self.client.http_addresses),
                job,
            )
            if (tries := random.choice(["garbage", "huge", "idle"] * 3 + ["crowd", "command"])) == "crowd":
                in_background(strangers.by_crowd, self.log, address)
            elif tries == "command":
                submit = ["submit", "wcc", "--input", "generated:chain?length=9", "--job-id", "stranger"]
                submit += ["--output", f"{self.options.data}/outputs/stranger"]
                words = random.choice(
                    [["status", "--json"], ["cancel", job], ["worker", "--name", "stranger"], submit]
                )
                in_background(strangers.by_command, self.log, self.client, words)
            else:
                in_background(strangers.by_socket, self.log, Random(random.random()), address, tries)

    def look_back(self):
        """Once all is calm, and every sleeper has woken."""
        for recorder in self.recorders:
            recorder.submit_once()
            insist(recorder.look_at_status)
            recorder.look_at_history()
            insist(recorder.look_at_output)
        time.sleep(LAST_SWEEP_SECONDS)
        asked = now()
        files = insist(lambda: storage.describe_files(self.client.store)) or {}
        cluster = (insist(lambda: self.client.ask_leader("/api/cluster")) or [0, None])[1] or {"jobs": []}
        kept = [name for name in files if not name.startswith("log/")]
        self.log.note("end", asked=asked, store=kept, jobs=[job["job"] for job in cluster["jobs"]])
