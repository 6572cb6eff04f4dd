"""Runs the containers of a pod's manifest as local processes, with the arguments and environment it gives.

Each is the first process of its namespace, has an address of its own and no capabilities, and is offered no
temporary folder but its volumes. A field that this does not know how to fill is an error.
"""

import itertools
import os
import re
import signal
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from network import SUBNET, Network

FETCH = """
import sys, urllib.request
request = urllib.request.Request(sys.argv[1], headers=dict(it.split(": ") for it in sys.argv[2:]))
try:
    print(urllib.request.urlopen(request, timeout=10).status)
except OSError as error:
    print(getattr(error, "code", 0))
"""


def amount(quantity: str) -> int:
    number, suffix = re.fullmatch(r"(\d+)(\w*)", quantity).groups()
    return int(number) << {"": 0, "Mi": 20, "Gi": 30}[suffix]


@dataclass
class Container:
    pod_name: str
    pod_ip: str
    pod_spec: dict
    spec: dict
    process: subprocess.Popen

    def url(self, port_name: str, path: str) -> str:
        (port,) = (it["containerPort"] for it in self.spec["ports"] if it["name"] == port_name)
        return f"http://{self.pod_ip}:{port}{path}"

    def terminate(self) -> int:
        """Gives its exit code, if it ends within its grace."""
        pid = self.process.pid
        os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGTERM)
        return self.process.wait(self.pod_spec["terminationGracePeriodSeconds"])


class Pods:
    def __init__(
        self, stack: ExitStack, network: Network, folder: Path, sources: dict[str, dict], claims: set[str]
    ):
        """`sources` has the data of each ConfigMap and Secret, by name. Claims get empty volumes."""
        self._claims = claims
        self._stack, self._network, self._folder, self._sources = stack, network, folder, sources
        self._numbers = itertools.count(2)

    def start(self, pod_spec: dict, spec: dict, labels: dict | None = None) -> Container:
        number = next(self._numbers)
        name, ip, holder = f"pod-{number}", f"{SUBNET}.{number}", self._network.holder_pid
        fields = {f"metadata.labels['{key}']": value for key, value in (labels or {}).items()}
        own_fields = {"metadata.name": name, "status.podIP": ip, "spec.nodeName": f"host-of-{name}"}
        env = self._environment(spec, {**fields, **own_fields})
        args = [re.sub(r"\$\((\w+)\)", lambda it: env[it[1]], arg) for arg in spec["args"]]
        for mount in spec.get("volumeMounts", []):
            assert mount["name"] in self._claims
            (volume := self._folder / f"{name}-{mount['name']}").mkdir()
            args = [arg.replace(f"={mount['mountPath']}", f"={volume}") for arg in args]
        script = f"""
            ip link add eth0 up type veth peer name {name} netns {holder}
            nsenter --target={holder} --net ip link set {name} master switch up
            ip address add {ip}/24 dev eth0
            ip link set lo up
            # Plain files stand in for the container's cgroup. They tell its limit, and enforce nothing.
            mount -t tmpfs cgroup /sys/fs/cgroup
            mkdir /sys/fs/cgroup/memory
            echo {amount(spec["resources"]["limits"]["memory"])} > /sys/fs/cgroup/memory.max
            cp /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes
            exec unshare --pid --mount-proc --kill-child setpriv --bounding-set=-all --no-new-privs "$@"
        """
        words = ["unshare", "--net", "--mount", "sh", "-ec", script, name, "lockstep", *args]
        env = {"PATH": os.environ["PATH"], "TMPDIR": "/dev/null/read-only", **env}
        return Container(name, ip, pod_spec, spec, self._stack.enter_context(self._network.start(words, env)))

    def _environment(self, spec: dict, fields: dict[str, str]) -> dict[str, str]:
        env = {}
        for source in spec["envFrom"]:
            env |= self._sources[(source.get("configMapRef") or source["secretRef"])["name"]]
        for variable in spec["env"]:
            if field := variable["valueFrom"].get("fieldRef"):
                # A label that the pod lacks gives an empty value.
                path = field["fieldPath"]
                env[variable["name"]] = fields.get(path, "") if "topology." in path else fields[path]
            else:
                bound, resource = variable["valueFrom"]["resourceFieldRef"]["resource"].split(".")
                env[variable["name"]] = str(amount(spec["resources"][bound][resource]))
        return env

    def fetch(self, url: str, *headers: str) -> int:
        """Gives the HTTP status after any redirects, or 0 if there is no answer."""
        return int(self._network.run(sys.executable, "-c", FETCH, url, *headers))

    def passes(self, container: Container, probe: str) -> bool:
        assert container.process.poll() is None, f"{container.pod_name} has ended"
        get = container.spec[probe]["httpGet"]
        return self.fetch(container.url(get["port"], get["path"])) == 200
