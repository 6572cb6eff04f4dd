"""/metrics and deploy/prometheus, with the real promtool and Prometheus."""

import json
import re
import shutil
import subprocess
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

import pytest
from local_cluster import Cluster, kill
from support import ROOT, eventually, lockstep, status

pytestmark = pytest.mark.needs("promtool", "prometheus")

RULES = ROOT / "deploy/prometheus"
ENDLESS_JOB = ("checksum", "generated:web?scale=8", "--iterations", 10**12)


def get(url, headers=()):
    with build_opener(ProxyHandler({})).open(Request(url, headers=dict(headers)), timeout=30) as reply:
        return reply.read().decode()


def promtool(*words, text=None):
    done = subprocess.run(["promtool", *words], input=text, text=True, capture_output=True, cwd=RULES)
    assert done.returncode == 0, done.stdout + done.stderr


class Server:
    """A process, with its children, and the loopback address of the port that its log names."""

    def __init__(self, cluster, log, announcement, *words):
        with log.open("w") as file:
            self.process = cluster.start(words, stderr=file)
        port = eventually(
            f"{log} has a port", lambda: re.search(rf"{announcement}\S+:(\d+)\W", log.read_text())
        )
        self.address = f"127.0.0.1:{port[1]}"

    def kill(self):
        kill(self.process)


class ScrapedCluster(Cluster):
    """A leader, a standby and three workers, all of which ask for the token."""

    def start_servers(self):
        self.leader = self.serve("leader", "coordinator", "--create-store")
        self.members = [self.serve(name, "worker", "--name", name, "--threads", 1) for name in "abc"]
        self.await_workers("abc")
        self.standby = self.serve("standby", "coordinator")
        self.token = lockstep("token", "--store", self.store).strip()
        self.names_served = set()

    def serve(self, name, *words):
        words = ("lockstep", *words, "--store", self.store, "--http", "0.0.0.0:0")
        return Server(self, self.folder / f"{name}.log", "serving HTTP at ", *words)

    def scrape(self, server):
        """Gives the values by series, once promtool has found no fault with them."""
        text = get(f"http://{server.address}/metrics", {"Authorization": f"Bearer {self.token}"})
        promtool("check", "metrics", text=text)
        self.names_served.update(re.findall(r"^# TYPE (\w+)", text, re.M))
        return {series: float(value) for series, value in re.findall(r"^([^#\n]+) (\S+)$", text, re.M)}

    def await_job(self, server, metric, wanted):
        series = f'lockstep_job_{metric}{{job_id="endless"}}'
        look = lambda: wanted((values := self.scrape(server)).get(series, -1)) and values  # noqa: E731
        return eventually(f"{series} is as wanted", look)


@pytest.fixture
def cluster(tmp_path):
    with ScrapedCluster(tmp_path) as cluster:
        cluster.start_servers()
        yield cluster


def test_the_alerts_fire_when_they_should():
    promtool("check", "rules", "alerts.yml")
    promtool("test", "rules", "alerts-test.yml")


def test_metrics_follow_a_job_through_a_kill_and_a_takeover_and_are_those_documented(cluster):
    leader, standby, job = cluster.leader, cluster.standby, '{job_id="endless"}'
    assert cluster.scrape(leader)['lockstep_workers{state="idle"}'] == 3
    cluster.submit("endless", *ENDLESS_JOB, "--checkpoint-every", 200)
    before = cluster.await_job(leader, "checkpoints_total", lambda count: count >= 2)
    assert before['lockstep_jobs{state="running"}'] == before["lockstep_leader"] == 1
    assert before[f"lockstep_job_workers{job}"] == before['lockstep_workers{state="busy"}'] == 3
    assert before[f"lockstep_job_edges{job}"] == status(cluster.store, "endless")["edges"]
    assert 0 <= before[f"lockstep_job_checkpoint_age_seconds{job}"] < before[f"lockstep_job_age_seconds{job}"]
    assert 0 < before[f"lockstep_job_peak_memory_ratio{job}"] < 1
    assert before[f"lockstep_job_rollbacks_total{job}"] == cluster.scrape(standby)["lockstep_leader"] == 0
    shares = [cluster.scrape(worker)["lockstep_worker_edges"] for worker in cluster.members]
    assert sum(shares) == before[f"lockstep_job_edges{job}"]

    cluster.members[0].kill()
    after = cluster.await_job(leader, "attempt", lambda attempt: attempt == 2)
    assert after[f"lockstep_job_rollbacks_total{job}"] == 1
    assert all(after[series] >= value for series, value in before.items() if "_total" in series)
    reached = before[f"lockstep_job_superstep{job}"]
    assert cluster.await_job(leader, "superstep", lambda it: it > reached)[f"lockstep_job_workers{job}"] == 2

    leader.kill()
    assert cluster.await_job(standby, "workers", lambda count: count == 2)["lockstep_leader"] == 1
    lockstep("cancel", "endless", "--store", cluster.store)
    ended = cluster.scrape(standby)
    assert ended['lockstep_jobs{state="cancelled"}'] == 1
    assert not any("job_id" in series for series in ended)

    documented = set(re.findall(r"`((?:lockstep|process)_\w+)", (ROOT / "docs/api.md").read_text()))
    assert cluster.names_served == documented
    assert set(re.findall(r"lockstep_\w+", (RULES / "alerts.yml").read_text())) <= documented


def test_prometheus_scrapes_with_the_token_and_raises_an_alert_for_a_failed_job(cluster, tmp_path):
    config = (RULES / "prometheus.yml").read_text().replace("15s", "1s")
    servers = {"alpha:7080": cluster.leader, "beta:7080": cluster.standby, "gamma:7081": cluster.members[0]}
    for example, server in servers.items():
        config = config.replace(example, server.address)
    (tmp_path / "prometheus.yml").write_text(config)
    (tmp_path / "token").write_text(lockstep("token", "--store", cluster.store))
    shutil.copy(RULES / "alerts.yml", tmp_path)
    promtool("check", "config", str(tmp_path / "prometheus.yml"))
    words = [f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}/series"]
    words += ["--web.listen-address=127.0.0.1:0"]
    log = tmp_path / "prometheus.log"
    prometheus = Server(cluster, log, 'msg="Listening on".* address=', "prometheus", *words)
    eventually("Prometheus is ready", lambda: "ready to receive" in log.read_text())

    def query(expression):
        reply = get(f"http://{prometheus.address}/api/v1/query?{urlencode({'query': expression})}")
        return [found["metric"] for found in json.loads(reply)["data"]["result"]]

    eventually("all three are scraped", lambda: len(query("up == 1")) == 3)
    assert not query('ALERTS{alertstate="firing"}')
    (tmp_path / "bad.tsv").write_text("1\t2\n3\tfour\n")
    cluster.submit("doomed", "wcc", tmp_path / "bad.tsv")
    [alert] = eventually("an alert fires", lambda: query('ALERTS{alertstate="firing"}'))
    assert (alert["alertname"], alert["cluster"]) == ("LockstepJobFailed", "crawl")
