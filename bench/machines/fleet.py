"""What the scripts of all machines share: their options, the store, the status, and their processes."""

import argparse
import contextlib
import fcntl
import functools
import http.client
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))
import common

S3_PORT, COORDINATOR_PORT, WORKER_PORT, STATUS_PORT = 8333, 7000, 7001, 7080
BUCKETS = ["cluster", "graphs", "answers", "notes"]
ACCESS_KEY, SECRET_KEY = "bench", "not-secret"
STORE_START_SECONDS = 240
ENDED = {"done", "failed", "cancelled"}


def option_parser(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter, fromfile_prefix_chars="@"
    )
    add = parser.add_argument_group("options of every script; @FILE reads them from a file, one a line").add_argument
    add("--gateways", type=names, required=True, metavar="HOST,...", help="the store's machines")
    add("--coordinators", type=names, required=True, metavar="HOST,...", help="the coordinators' machines")
    add("--machines", type=names, default=[], metavar="HOST,...", help="the workers' machines, if they run `machine`")
    add("--hosts-each", type=common.positive, default=1, metavar="N", help="name each N of those as one machine (1)")
    add("--store", default="s3://cluster/main", help="the cluster's store (%(default)s)")
    add("--binary", default="lockstep", help="the `lockstep` to run")
    add("--bind", default="0.0.0.0", metavar="ADDRESS", help="where servers listen (%(default)s)")
    add("--keep-warm", type=float, metavar="SECONDS", help="call on the gateways in use this often")
    add("--results", type=Path, required=True, help="this machine's folder for logs and records")
    add("--scratch", type=Path, default=Path(tempfile.gettempdir()), help="this machine's folder for data")
    return parser


def parse(parser):
    options = parser.parse_args()
    options.results.mkdir(parents=True, exist_ok=True)
    options.scratch.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    return options


def shared_words(options):
    """Gives the options of every script, for one script to pass on to another."""
    lists = {name: ",".join(vars(options)[name]) for name in ["gateways", "coordinators", "machines"]}
    others = {name: vars(options)[name] for name in ["hosts_each", "store", "binary", "bind", "keep_warm", "results", "scratch"]}
    return [f"--{name.replace('_', '-')}={value}" for name, value in (lists | others).items() if value]


def serving_gateways(options):
    """The first machine has the filer to run, and the driver's verifying to serve, so workers use the others."""
    return options.gateways[1:] or options.gateways


def gateway_for(options, number):
    """Gives the gateway on --host if there is one."""
    gateways = [options.host] if options.host in options.gateways else serving_gateways(options)
    return gateways[number % len(gateways)]


def record_machine(options, role):
    (options.results / f"{role}.machine").write_text(common.describe_machine(os.cpu_count()))


def names(text):
    return text.split(",")


def environment(gateway, port=S3_PORT):
    return {
        **os.environ,
        "AWS_ENDPOINT_URL": f"http://{gateway}:{port}",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    }


def request(host, port, method, path, body=None, headers={}, timeout_seconds=30):
    """Returns the code and the body of the reply. The code is 0 if there was none."""
    with contextlib.closing(http.client.HTTPConnection(host, port, timeout=timeout_seconds)) as connection:
        try:
            connection.request(method, path, body, headers)
            reply = connection.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()


def s3(gateway, method, path, body=None, **how):
    """An unsigned request; `path` begins with the bucket."""
    return request(gateway, S3_PORT, method, f"/{path}", body, **how)


@functools.cache
def token(binary, store, gateway):
    words = [binary, "token", "--store", store]
    return subprocess.run(words, env=environment(gateway), capture_output=True, text=True, check=True).stdout.strip()


def status(options, job=""):
    """The status of a job or of the cluster, or None if no coordinator gives it."""
    return ask_coordinator(options, f"/api/jobs/{job}" if job else "/api/cluster")


def ask_coordinator(options, path):
    try:
        headers = {"Authorization": f"Bearer {token(options.binary, options.store, options.gateways[0])}"}
    except subprocess.CalledProcessError:
        return None
    for host in options.coordinators:
        code, body = request(host, STATUS_PORT, "GET", path, headers=headers, timeout_seconds=3)
        if code == 200:
            return json.loads(body)
    return None


def wait_until(is_ready, limit_seconds, pause_seconds=0.2):
    deadline = time.monotonic() + limit_seconds
    while not (outcome := is_ready()) and time.monotonic() < deadline:
        time.sleep(pause_seconds)
    return outcome


def wait_for_store(gateways):
    for gateway in gateways:
        if not wait_until(lambda: s3(gateway, "HEAD", f"notes/ready/{gateway}")[0] == 200, STORE_START_SECONDS):
            sys.exit(f"the store on {gateway} is not ready")


def append(file, record):
    with open(file, "a") as lines:
        lines.write(json.dumps(record, separators=(",", ":")) + "\n")


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def keep_warm(gateways, every_seconds):
    """For networks that tear down an idle path, and take seconds to set it up again."""
    while every_seconds:
        for gateway in gateways:
            s3(gateway, "HEAD", "healthz")
        time.sleep(every_seconds)


def is_running(options, role):
    """Says whether a script has this role and scratch folder."""
    with open(options.scratch / f"{role}.pid", "a") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


@contextlib.contextmanager
def alone(options, role):
    """Stops the script that has this role and scratch folder, if there is one, and takes its place."""
    with open(options.scratch / f"{role}.pid", "a+") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.seek(0)
            os.kill(int(file.read()), signal.SIGTERM)
            fcntl.flock(file, fcntl.LOCK_EX)
        file.truncate(0)
        print(os.getpid(), file=file, flush=True)
        yield


class Service:
    """A process that leads a group, so that a signal reaches its children too. It ends with the `with`."""

    def __init__(self, words, log, env=None):
        self.words, self.log, self.env = list(map(str, words)), log, env

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.words, env=self.env, stdout=log, stderr=log, start_new_session=True)

    def send(self, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def stop(self):
        self.send(signal.SIGKILL)
        self.process.wait()
