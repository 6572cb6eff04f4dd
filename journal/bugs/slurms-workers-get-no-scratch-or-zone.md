# Slurm's workers get neither a scratch folder nor a zone

**Harm:** a job goes back further than it need. **Status:** fixed. **Found by:** a review of the promises.

**How it showed.** The batch script had no way to give its workers options. They ignored the allocation's own disk, and the loss of one switch could take a checkpoint with all of its fragments.

**Cause.** `worker` in `deploy/slurm/lockstep.sbatch` passed only a name, a machine, threads and memory.

**Fix.** It passes the node's `SLURM_TMPDIR` or `TMPDIR` as `--scratch` and its switch as `--zone`, unless `LOCKSTEP_WORKER_OPTIONS` has others.

**Test.** `test_workers_keep_checkpoints_on_their_nodes_disks_and_get_the_users_options`. Its Slurm has no topology.

**Cost.** None.
