"""An upgrade from an earlier release under a running job, by the steps of the page on operations."""

import signal
import subprocess
import time
from random import Random

from dealer import Aim, Dealer


def upgrade(dealer: Dealer, aim: Aim, random: Random) -> None:
    """The migration is killed a few times at first. An open job then starts again from its input."""
    cluster = dealer.cluster
    time.sleep(random.uniform(0, 5))
    with dealer.fault("upgrade", cluster.coordinators + cluster.workers, back_to=0):
        coordinators = [cluster.machines[name] for name in cluster.coordinators]
        for machine in coordinators:
            machine.send(random.choice([signal.SIGTERM, signal.SIGKILL]))
            machine.process.wait()
        cluster.install(cluster.latest_binary)
        migrate = [cluster.client.binary, "store", "migrate", "--store", cluster.client.store]
        with open(cluster.folder / "migration.log", "w") as log:
            for _ in range(random.randrange(4)):
                with subprocess.Popen(migrate, stdout=log, stderr=log) as doomed:
                    time.sleep(random.expovariate(1 / 0.05))
                    doomed.kill()
            subprocess.run(migrate, stdout=log, stderr=log, check=True)
        for machine in coordinators:
            machine.start()
        for name in random.sample(cluster.workers, len(cluster.workers)):
            time.sleep(random.uniform(0, 0.3))
            cluster.machines[name].kill()
            cluster.machines[name].start()
