"""A user who submits one job after another, and meddles with some. All is drawn from a seed."""

from random import Random

import storage
from client import in_background, insist, now
from recorder import Recorder

FATES = ["left alone"] * 6 + ["cancelled", "rivalled", "rivalled", "input changed"]
MEAN_SECONDS_TO_MEDDLING = 2.5
RIVAL = ["checksum", "--iterations", 1, "--input", "generated:chain?length=9", "--workers", 1]


class User:
    def __init__(self, options, client, log, number):
        self.options, self.client, self.log = options, client, log
        self.name = f"s{options.seed}-{number}"
        self.random, self.recorders, self.free_output = Random(self.name), [], None

    def run_job(self, questions):
        """If an earlier job has left its folder empty, this one takes it."""
        random, options, job = self.random, self.options, f"{self.name}-{len(self.recorders) + 1}"
        recorder = Recorder(self.client, self.log, job, self.free_output or f"{options.data}/outputs/{job}")
        question, fate = random.choice(questions), random.choice(FATES)
        if (
            options.no_meddling
            or question.is_doomed()
            and fate != "cancelled"
            or fate == "input changed"
            and not question.has_text()
        ):
            fate = "left alone"
        words, min_workers = self.draw_options()
        # These have generators of their own, so that they change nothing else that a seed draws.
        words += Random(f"{job}-compress").choice([[], [], ["--compress", "always"]]) * (not options.plain)
        words += ["--priority", Random(f"{job}-priority").randrange(3)] * options.priorities
        graph = f"{options.data}/inputs/{job if fate == 'input changed' else question.graph}"
        words += ["--input", graph] if question.graph else []
        for name, content in question.files.items() if fate == "input changed" else []:
            insist(lambda name=name, content=content: storage.write(f"{graph}/{name}", content) or True)
        self.recorders.append(recorder)
        binary = options.katz if question.program == "katz" else None
        if not recorder.submit([*question.command(options.data), *words], min_workers, binary):
            return
        meddler = in_background(meddle, recorder, fate, Random(random.random()), graph, question)
        code = recorder.follow(options.limit)
        meddler.join()
        if code == 0 and question.graph:
            recorder.note("answer", **insist(lambda: question.measure(recorder.output)) or {})
        elif code == 0:
            recorder.verify([word for word in question.words if word != "--no-combiner"])
        recorder.look_at_history()
        is_free = code == 1 and not insist(recorder.look_at_output)
        self.free_output = recorder.leave_output() if is_free else None

    def draw_options(self):
        random = self.random
        workers = random.randint(*self.options.workers)
        words = ["--workers", workers]
        extras = ["--output-format", random.choice(["parquet", "parquet", "tsv", "csv"])]
        every = random.choice([None, 0, 1, 5, 20, 100, 100])
        every = every if self.options.checkpoint_every is None else self.options.checkpoint_every
        words += [] if every is None else ["--checkpoint-every", every]
        extras += random.choice([[], [], ["--exchange", "relayed"]])
        extras += random.choice([[], [], ["--strict"]])
        words += [] if self.options.plain else extras
        return words, self.options.min_workers or random.choice([1, (workers + 1) // 2, workers])


def meddle(recorder, fate, random, graph, question):
    recorder.has_ended.wait(random.expovariate(1 / MEAN_SECONDS_TO_MEDDLING))
    if fate == "cancelled":
        recorder.cancel(random.choice(["command", "http"]))
    elif fate == "rivalled":
        recorder.clash("id", RIVAL)
        recorder.clash("output", RIVAL)
    elif fate == "input changed":
        # A job that is queued may not have listed its input yet.
        insist(lambda: recorder.last.get("status", {}).get("state", "queued") != "queued" or None)
        asked, (name, content) = now(), random.choice(list(question.files.items()))
        first_half = content[: content.index(b"\n", len(content) // 2) + 1]
        insist(lambda: storage.write(f"{graph}/{name}", first_half) or True)
        recorder.note("change", asked=asked)
