"""Several users and strangers at once, and a watch on the cluster and on ended jobs. It deals no fault."""

import threading
import time
from random import Random

import storage
import strangers
from client import in_background, insist, now
from user import User

SURVEY_EVERY_SECONDS = 0.5
# Long enough, at a short retention, for the code that the last submissions sent to be due to go.
LAST_SWEEP_SECONDS = 4


class Load:
    def __init__(self, options, client, log, questions):
        self.options, self.client, self.log, self.questions = options, client, log, questions
        self.users = [User(options, client, log, number) for number in range(options.users)]
        self.is_over, self.is_submitting = threading.Event(), True

    def run(self):
        options = self.options
        self.look_at_prepared_graph()
        for address in self.client.http_addresses:
            in_background(self.survey, address)
        in_background(self.watch_ended_outputs)
        in_background(self.intrude, Random(f"{options.seed} strangers"))
        users = [in_background(self.use, user) for user in self.users]
        time.sleep(options.seconds)
        self.is_submitting = False
        time.sleep(options.linger)
        for user in users:
            user.join()
        self.look_back()
        self.is_over.set()

    def use(self, user):
        while self.is_submitting:
            user.run_job(self.questions)

    def recorders(self):
        return [recorder for user in self.users for recorder in user.recorders]

    def look_at_prepared_graph(self):
        if files := insist(lambda: storage.describe_files(f"{self.options.data}/inputs/prepared")):
            self.log.note("prepared", version=storage.digest(str(files).encode()))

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
            for recorder in [it for it in self.recorders() if it.has_ended.is_set()]:
                recorder.look_at_output()

    def intrude(self, random):
        while self.is_submitting:
            time.sleep(random.uniform(0.2, 1))
            if jobs := [it.job for it in self.recorders() if not it.has_ended.is_set()]:
                where = random.choice(self.options.ports or [None]), random.choice(jobs), self.options.data
                in_background(strangers.try_something, self.log, self.client, Random(random.random()), *where)

    def look_back(self):
        """Once all is calm, and every zombie has woken."""
        for recorder in self.recorders():
            recorder.submit_once()
            insist(recorder.look_at_status)
            recorder.look_at_history()
            insist(recorder.look_at_output)
        self.look_at_prepared_graph()
        time.sleep(LAST_SWEEP_SECONDS)
        asked = now()
        files = insist(lambda: storage.describe_files(self.client.store)) or {}
        cluster = (insist(lambda: self.client.ask_leader("/api/cluster")) or [0, None])[1] or {"jobs": []}
        kept = [name for name in files if not name.startswith(("log/", "log-copy/"))]
        self.log.note("end", asked=asked, store=kept, jobs=[job["job"] for job in cluster["jobs"]])
        if self.options.data.startswith("s3://"):
            self.look_at_uploads()

    def look_at_uploads(self):
        """The recorder begins one of its own, to show that the listing would have found others."""
        canary = f"{self.options.data}/outputs/canary-{self.options.seed}/part-0"
        insist(lambda: storage.begin_upload(canary) or True)
        uploads = insist(lambda: storage.list_uploads(canary)) or []
        left = {
            url: [it.job for it in self.recorders() if url.startswith(f"{it.output}/")]
            for url in uploads
            if url.startswith(f"{self.options.data}/outputs/") and "/canary-" not in url
        }
        self.log.note("uploads", shows_canary=canary in uploads, left=left)
