"""A real Slurm of several nodes on this machine.

Its configuration, key, state and logs are in one folder, its ports are free ones on loopback, and its daemons
are our children. So it needs no systemd, and neither sees nor disturbs a Slurm that the system runs.
"""

import getpass
import os
import socket
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

from local_cluster import free_port
from support import eventually

COMMANDS = ("munged", "slurmctld", "slurmd", "sbatch")
NODES = ("n1", "n2", "n3", "n4")

SETTINGS = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge.socket,cred_expire=5
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
StateSaveLocation={folder}/state
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdSpoolDir={folder}/spool-%n
SlurmdPidFile={folder}/%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SchedulerParameters=batch_sched_delay=0,sched_interval=1
MailProg=/bin/true
PartitionName=all Nodes=ALL Default=YES
"""
NODE = "NodeName={node} NodeHostname={host} NodeAddr=127.0.0.1 Port={port} CPUs=8 RealMemory=8000\n"


class Slurm:
    def __init__(self, folder: Path):
        self.folder = folder
        unrelated = {name: it for name, it in os.environ.items() if not name.startswith(("SLURM", "SBATCH"))}
        self.environment = {**unrelated, "SLURM_CONF": str(folder / "slurm.conf")}

    def __call__(self, *command) -> str:
        """Runs one of Slurm's clients."""
        words = [str(word) for word in command]
        return subprocess.check_output(words, env=self.environment, cwd=self.folder, text=True, timeout=60)

    @contextmanager
    def daemon(self, name: str, *command):
        with open(self.folder / f"{name}.log", "w") as log:
            process = subprocess.Popen(command, env=self.environment, stdout=log, stderr=log)
        try:
            yield
        finally:
            process.terminate()
            process.wait()


@contextmanager
def running(folder: Path):
    slurm = Slurm(folder)
    write_configuration(folder)
    with ExitStack() as daemons:
        names = ("socket", "key-file", "pid-file", "seed-file")
        files = [f"--{name}={folder}/munge.{name}" for name in names]
        # Forced, because munged wants a folder that all users can enter, and ours is private.
        daemons.enter_context(slurm.daemon("munged", "munged", "--foreground", "--force", *files))
        eventually("munged listens", (folder / "munge.socket").exists)
        daemons.enter_context(slurm.daemon("slurmctld", "slurmctld", "-D"))
        for node in NODES:
            daemons.enter_context(slurm.daemon(node, "slurmd", "-D", "-N", node))
        eventually("all nodes are idle", lambda: slurm("sinfo", "-h", "-o", "%T").split() == ["idle"])
        try:
            yield slurm
        finally:
            slurm("scancel", "--partition=all")
            eventually("all batch jobs have ended", lambda: not slurm("squeue", "-h"))


def write_configuration(folder: Path):
    (folder / "munge.key-file").touch(mode=0o600)
    (folder / "munge.key-file").write_bytes(os.urandom(128))
    host = socket.gethostname().split(".")[0]
    ports = [free_port() for _ in (host, *NODES)]
    settings = SETTINGS.format(host=host, port=ports.pop(), user=getpass.getuser(), folder=folder)
    nodes = (NODE.format(node=node, host=host, port=port) for node, port in zip(NODES, ports, strict=True))
    (folder / "slurm.conf").write_text(settings + "".join(nodes))
