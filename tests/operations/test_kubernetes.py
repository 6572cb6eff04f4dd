"""deploy/kubernetes and the Dockerfile, as far as they can be tried without a cluster or an image."""

import copy
import json
import subprocess
from contextlib import ExitStack
from pathlib import Path

import kubernetes_validate
import pytest
import yaml
from network import own_network
from pods import Pods, amount
from support import ROOT, eventually, examples_in, lockstep

OLDEST_VERSION, NEWEST_VERSION = "1.27", "1.37"
CHECKSUM = ["checksum", "--input=generated:web?scale=12"]
ENDED = "done", "failed", "cancelled"


@pytest.fixture(scope="module")
def manifests():
    (command,) = examples_in("docs/launchers.md", "Kubernetes", "sh")
    rendered = subprocess.check_output(command, shell=True, cwd=ROOT)
    return list(yaml.safe_load_all(rendered))


def only(manifests, kind, name=""):
    (found,) = (it for it in manifests if it["kind"] == kind and name in it["metadata"]["name"])
    return found


def templates_of_pods(manifests):
    return {
        "coordinator": only(manifests, "Deployment", "coordinator")["spec"]["template"],
        "worker": only(manifests, "StatefulSet", "worker")["spec"]["template"],
        "client": only(manifests, "CronJob")["spec"]["jobTemplate"]["spec"]["template"],
    }


class Deployed:
    """The coordinators' and workers' pods, once they are ready, with a folder in place of the bucket."""

    def __init__(self, stack, manifests):
        settings = only(manifests, "ConfigMap")
        self.settings = {
            key: it.replace("s3://crawl", str(Path.cwd())) for key, it in settings["data"].items()
        }
        self.store = f"--store={self.settings['STORE']}"
        self.network = stack.enter_context(own_network())
        # A folder stands in for the bucket, in which no coordinator has to be asked to found the store.
        sources = {
            settings["metadata"]["name"]: self.settings,
            "lockstep-store": {"LOCKSTEP_CREATE_STORE": "1"},
        }
        claims = only(manifests, "StatefulSet")["spec"]["volumeClaimTemplates"]
        self.pods = Pods(stack, self.network, Path.cwd(), sources, {it["metadata"]["name"] for it in claims})
        self.coordinators = self._start_replicas(only(manifests, "Deployment", "coordinator"))
        self.workers = self._start_replicas(only(manifests, "StatefulSet", "worker"))
        eventually("all workers have joined", lambda: len(self.status()["workers"]) == len(self.workers))

    def _start_replicas(self, deployment):
        spec = deployment["spec"]
        return [self.start_until_ready(spec["template"]["spec"]) for _ in range(spec["replicas"])]

    def start_until_ready(self, pod_spec):
        container = self.pods.start(pod_spec, *pod_spec["containers"])
        eventually("it has started", lambda: self.pods.passes(container, "startupProbe"))
        assert self.pods.passes(container, "livenessProbe")
        eventually("it is ready", lambda: self.pods.passes(container, "readinessProbe"))
        return container

    def roll_out(self):
        """Replaces every pod, and so some workers before the coordinators and some after them."""
        order = [(self.workers, 0)]
        order += [(self.coordinators, nth) for nth in range(len(self.coordinators))]
        order += [(self.workers, nth) for nth in range(1, len(self.workers))]
        for pods, nth in order:
            assert pods[nth].terminate() == 0
            pods[nth] = self.start_until_ready(pods[nth].pod_spec)

    def await_progress(self, job, superstep):
        """Gives the job's status once it is beyond `superstep`, or has ended."""

        def look():
            status = self.status(job)
            return (status["superstep"] > superstep or status["state"] in ENDED) and status

        return eventually(f"the job is beyond superstep {superstep}", look)

    def status(self, *job):
        return json.loads(self.network.run("lockstep", "status", *job, self.store, "--json"))


@pytest.fixture
def deployed(manifests, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with ExitStack() as stack:
        yield Deployed(stack, manifests)


@pytest.mark.parametrize("version", [OLDEST_VERSION, NEWEST_VERSION])
def test_every_manifest_fits_its_schema_strictly(manifests, version):
    for manifest in manifests:
        assert kubernetes_validate.validate(manifest, version, strict=True) == version


@pytest.mark.parametrize("fault", [{"livenesProbe": {}}, {"args": "worker"}, {"ports": [{"name": "http"}]}])
def test_the_schemas_reject_a_misspelt_mistyped_or_missing_field(manifests, fault):
    broken = copy.deepcopy(only(manifests, "StatefulSet", "worker"))
    broken["spec"]["template"]["spec"]["containers"][0] |= fault
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(broken, NEWEST_VERSION, strict=True)


def test_selectors_pick_the_pods_that_they_are_meant_to(manifests):
    def picked(labels):
        templates = templates_of_pods(manifests).items()
        return {name for name, it in templates if labels.items() <= it["metadata"]["labels"].items()}

    assert picked(only(manifests, "Service")["spec"]["selector"]) == {"coordinator"}
    for name in "coordinator", "worker":
        assert picked(only(manifests, "PodDisruptionBudget", name)["spec"]["selector"]["matchLabels"]) == {
            name
        }
        (spread,) = templates_of_pods(manifests)[name]["spec"]["topologySpreadConstraints"]
        assert picked(spread["labelSelector"]["matchLabels"]) == {name}
    policy = only(manifests, "NetworkPolicy")["spec"]
    for selector in policy["podSelector"], policy["ingress"][0]["from"][0]["podSelector"]:
        assert picked(selector["matchLabels"]) == {"coordinator", "worker", "client"}


def test_the_dockerfile_passes_its_linter_and_builds_with_the_rust_that_we_need():
    subprocess.run(["hadolint", ROOT / "Dockerfile"], check=True)
    version = (ROOT / "Cargo.toml").read_text().split('rust-version = "')[1].split('"')[0]
    assert f"FROM rust:{version}-" in (ROOT / "Dockerfile").read_text()


@pytest.mark.needs("ip", "unshare", "nsenter")
def test_workers_have_their_pods_names_addresses_and_limits_and_the_service_leads_to_the_page(
    manifests, deployed
):
    joined = {it["name"]: it for it in deployed.status()["workers"]}
    for pod in deployed.workers:
        worker, limits = joined[pod.pod_name], pod.spec["resources"]["limits"]
        assert f"http://{worker['address']}" == pod.url("cluster", "")
        assert worker["threads"] == amount(limits["cpu"])
        # The kernel's share of a pod counts towards its limit too.
        assert worker["memory_bytes"] == amount(limits["memory"]) // 8 * 7

    (port,) = only(manifests, "Service")["spec"]["ports"]
    token = lockstep("token", deployed.store).strip()
    for pod in deployed.coordinators:
        page = pod.url(port["targetPort"], "/")
        assert deployed.pods.fetch(page) == 401
        assert deployed.pods.fetch(page, f"Authorization: Bearer {token}") == 200


@pytest.mark.needs("ip", "unshare", "nsenter")
def test_each_night_is_one_job_however_many_pods_it_takes(manifests, deployed):
    links, outputs = deployed.settings["NIGHTLY_INPUT"], deployed.settings["NIGHTLY_OUTPUTS"]
    lockstep("generate", "web", "--scale=12", f"--output={links}")
    pod_spec = templates_of_pods(manifests)["client"]["spec"]
    monday, tuesday = "lockstep-nightly-29984280", "lockstep-nightly-29985720"
    for night in monday, monday, tuesday:
        for spec in pod_spec["initContainers"] + pod_spec["containers"]:
            container = deployed.pods.start(pod_spec, spec, {"batch.kubernetes.io/job-name": night})
            assert container.process.wait(60) == 0
        lockstep("verify", "pagerank", f"--input={links}", f"--output={outputs}/{night}")
    assert sorted(it["job"] for it in deployed.status()["jobs"]) == [monday, tuesday]


@pytest.mark.needs("ip", "unshare", "nsenter")
def test_a_job_survives_a_rollout_and_every_pod_ends_within_its_grace(deployed):
    # No number of iterations outlasts a rollout on every machine. So each job is longer than the last, and
    # must give the right answer, until one is still computing when the last pod has been replaced.
    for iterations in (3000 << doublings for doublings in range(10)):
        job, old_names = f"sums-{iterations}", {pod.pod_name for pod in deployed.workers}
        words = [*CHECKSUM, f"--iterations={iterations}", f"--output={job}"]
        deployed.network.run("lockstep", "submit", *words, deployed.store, f"--job-id={job}")
        deployed.await_progress(job, 0)
        deployed.roll_out()
        status = deployed.status(job)
        has_outlasted = status["state"] in ("running", "recovering") and status["superstep"] < iterations
        while status["state"] not in ENDED:
            status = deployed.await_progress(job, status["superstep"])
        deployed.network.run("lockstep", "wait", job, deployed.store)
        lockstep("verify", *words)
        if has_outlasted:
            members = {it["name"] for it in status["workers"]}
            assert members and members.isdisjoint(old_names)
            return
    pytest.fail("no job has outlasted a rollout")
