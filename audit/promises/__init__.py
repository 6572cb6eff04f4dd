"""The promises, by name, as checks on a record.

Each check yields the evidence against its promise. Evidence that is missing counts against it too.
It also yields a `CASE` wherever the record puts the promise to the test.
"""

from . import cluster, outcome, progress, recovery, scheduling

OF_A_JOB = outcome.PROMISES | progress.PROMISES | recovery.PROMISES | scheduling.OF_A_JOB
OF_A_CLUSTER = cluster.PROMISES | scheduling.OF_A_CLUSTER
