# Taking one machine back stops a job on 100 machines for 47 s

**Found by** the benchmark of the main job on 100 machines.

**How it showed.** A machine had left the load for reading slowly. At superstep 19 the job took it back, and stood still for 47 s. Of those, 30 went on 2 GB that one machine sent at 60 MB/s, while its host took half of its time.

**Cause.** A move for joiners was priced at the attempt's linking, plan and restore, which were about 8 s. A move for shares also pays for its transfers and for two slow supersteps, and was priced at 17 to 21 s in the same job. A joiner takes a whole share, so its transfers are the largest.

**Fix.** Both kinds of move have the same price. That price still knows nothing of the giver's link, and we did not trace why one machine gave nearly all.

**Test.** `a_joiner_stands_by_unless_the_job_wins_back_the_transfer_of_its_share`, in the scripted tests of `control`.
